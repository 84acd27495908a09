"""The cases in which A's kernel cannot simply move a directory that B has renamed."""

import contextlib
import ctypes
import os
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import FaultCluster
from file_agent import call_c_library
from system_calls import open_descriptor, requires_root
from tcp_proxy import FORWARD, HOLD
from test_moved_directories import get_parent_inode, read_path, repeat_in_background, wait_for_path

AT_EMPTY_PATH = 0x1000

pytestmark = requires_root


@contextlib.contextmanager
def open_node_and_alias(cluster: FaultCluster) -> Iterator[tuple[int, int]]:
    """Yields descriptors of done/job from before and during a blocked move."""
    array = cluster.insert_proxies([0]).array
    a, b = cluster.get_mount_paths()
    for name in ("tmp", "out", "queue/job/logs", "done", "archive"):
        (b / name).mkdir(parents=True)
    with contextlib.ExitStack() as stack:
        node = stack.enter_context(open_descriptor(a / "queue/job", os.O_DIRECTORY))
        output = stack.enter_context(open_descriptor(a / "tmp/frame", os.O_CREAT | os.O_WRONLY))
        executor = stack.enter_context(ThreadPoolExecutor())
        array.set_policy(HOLD)
        try:
            os.write(output, b"pixels")
            # Holds the kernel's mutex for renames until the data is committed.
            rename = executor.submit((a / "tmp/frame").rename, a / "out/frame")
            time.sleep(0.5)
            (b / "queue/job").rename(b / "done/job")
            alias = stack.enter_context(open_descriptor(a / "done/job", os.O_DIRECTORY))
        finally:
            array.set_policy(FORWARD)
        rename.result()
        yield node, alias


def test_parent_of_an_alias_follows_a_later_rename(cluster: FaultCluster) -> None:
    a, b = cluster.get_mount_paths()
    with open_node_and_alias(cluster) as (node, alias):
        for source, target in (("done", "archive"), ("archive", "queue")):
            (b / source / "job").rename(b / target / "job")
            assert get_parent_inode(alias) == (b / target).stat().st_ino
            assert get_parent_inode(node) == (b / target).stat().st_ino
            assert read_path(node) == a / target / "job"


def test_lookup_in_an_alias_leaves_the_subdirectory(cluster: FaultCluster) -> None:
    a, b = cluster.get_mount_paths()
    with open_node_and_alias(cluster) as (node, alias):
        get_parent_inode(node)
        with open_descriptor(a / "done/job/logs", os.O_DIRECTORY) as logs:
            assert os.stat("logs", dir_fd=alias).st_ino == os.fstat(logs).st_ino
            (b / "done/job").rename(b / "archive/job")
            get_parent_inode(node)
            assert read_path(logs) == a / "archive/job/logs"


def test_file_handle_of_an_alias_outlasts_its_eviction(cluster: FaultCluster) -> None:
    a, b = cluster.get_mount_paths()
    # Starts with the capacity in bytes.
    handle = (ctypes.c_uint32 * 34)(128)
    with open_node_and_alias(cluster) as (node, alias):
        call_c_library("name_to_handle_at", alias, b"", handle, ctypes.byref(ctypes.c_int()),
                       AT_EMPTY_PATH)
        wait_for_path(node, a / "done/job")
    with open_descriptor(a / "done/job", os.O_DIRECTORY) as node:
        for source, target in (("done", "archive"), ("archive", "queue")):
            descriptor = call_c_library("open_by_handle_at", node, handle, os.O_DIRECTORY)
            try:
                assert os.listdir(descriptor) == ["logs"]
                (b / source / "job").rename(b / target / "job")
                assert get_parent_inode(descriptor) == (b / target).stat().st_ino
                wait_for_path(node, a / target / "job")
            finally:
                os.close(descriptor)


def test_rotation_of_names_gives_no_temporary_name(cluster: FaultCluster) -> None:
    a, b = cluster.get_mount_paths()
    with contextlib.ExitStack() as stack:
        descriptors = []
        for index in range(8):
            (b / str(index)).mkdir()
            descriptors.append(stack.enter_context(open_descriptor(a / str(index), os.O_DIRECTORY)))
        cluster.pause("mount-0")
        names = set()
        with repeat_in_background(lambda: names.update(read_path(d).name for d in descriptors)):
            try:
                for index in reversed(range(8)):
                    (b / str(index)).rename(b / str(index + 1))
            finally:
                cluster.resume("mount-0")
            for index, descriptor in enumerate(descriptors):
                wait_for_path(descriptor, a / str(index + 1))
    assert names <= {str(index) for index in range(9)}


def test_rename_into_a_former_descendant_after_an_election(cluster: FaultCluster) -> None:
    a, b = cluster.get_mount_paths()
    # The sweep checks these first.
    for index in range(600):
        (a / str(index)).mkdir()
        (a / str(index)).stat()
    (b / "x/outer/middle/inner/deep").mkdir(parents=True)
    with open_descriptor(a / "x/outer/middle/inner/deep", os.O_DIRECTORY) as deep:
        cluster.kill(cluster.get_leader())
        (b / "x/outer/middle/inner").rename(b / "inner")
        os.rename(a / "x/outer", "outer", dst_dir_fd=deep)
    assert (b / "inner/deep/outer/middle").is_dir()
