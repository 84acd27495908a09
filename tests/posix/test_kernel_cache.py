"""Names and attributes that A has used so often that its kernel caches them."""

import errno
import os
import signal
import stat
import sys
import time
from contextlib import nullcontext
from subprocess import PIPE

import pytest

from file_agent import FileAgent
from harness import get_process_state, wait_until
from system_calls import (RENAME_EXCHANGE, UNPRIVILEGED_ID, expect_errno, open_descriptor,
                          rename_with_flags, repeat_in_background, requires_root, run_in_parallel,
                          run_program, run_unprivileged, switch_user)

DIRECTORY_WARMUP_SECONDS = 0.2
# Absent names are cached once their directory has been constant for 1 s.
WARMUP_SECONDS = 1.2


def describe_path(path):
    try:
        status = os.stat(path)
        return status.st_ino, status.st_mode, status.st_nlink, status.st_size, status.st_mtime_ns
    except OSError as error:
        return error.errno


def fill_cache(paths, duration_seconds=WARMUP_SECONDS):
    end_time = time.monotonic() + duration_seconds
    while time.monotonic() < end_time:
        for path in paths:
            describe_path(path)
        time.sleep(0.002)


def replace_symlink(root):
    (root / "staged").symlink_to("other")
    (root / "staged").rename(root / "latest")


def recreate_directory(root):
    (root / "empty").rmdir()
    (root / "empty").mkdir()


CHANGES = [
    lambda root: (root / "shot").rename(root / "moved"),
    lambda root: (root / "shot").rename(root / "other/moved"),
    lambda root: (root / "shot").rename(root / "empty"),
    lambda root: rename_with_flags(root / "shot", root / "other", RENAME_EXCHANGE),
    lambda root: (root / "empty").rmdir(),
    lambda root: (root / "moved").mkdir(),
    lambda root: (root / "shot/frame").unlink(),
    lambda root: (root / "shot/frame").rename(root / "moved"),
    lambda root: (root / "shot/frame").write_text("frame"),
    lambda root: (root / "shot/frame").chmod(0o600),
    lambda root: (root / "shot").chmod(0o700),
    recreate_directory, replace_symlink]
OBSERVED_PATHS = ["shot/frame", "latest/frame", "other/frame", "empty/frame", "moved/frame",
                  "other/moved/frame", "shot", "other", "empty", "moved", "."]


@pytest.mark.parametrize("writer_index", [0, 1], ids=["local", "remote"])
def test_next_call_sees_each_change(cluster, mounts, writer_index):
    def list_paths(mount_path, index):
        return [mount_path / str(index) / path for path in OBSERVED_PATHS]

    indexes = range(len(CHANGES))
    for index in indexes:
        root = mounts[1] / str(index)
        for name in ("shot", "other", "empty"):
            (root / name).mkdir(parents=True)
        (root / "shot/frame").touch()
        (root / "other/frame").touch()
        (root / "latest").symlink_to("shot")
    fill_cache([path for index in indexes for path in list_paths(mounts[0], index)])
    for index, change in enumerate(CHANGES):
        cached_paths = list_paths(mounts[0], index)
        fill_cache(cached_paths, DIRECTORY_WARMUP_SECONDS)
        old_results = list(map(describe_path, cached_paths))
        change(mounts[writer_index] / str(index))
        results = list(map(describe_path, cached_paths))
        assert results != old_results, index
        assert results == list(map(describe_path, list_paths(mounts[1], index))), index


def test_directory_that_a_rename_has_moved_is_not_stale(mounts):
    """The kernel keeps the timeout of an entry that it renames."""
    (mounts[0] / "shot").mkdir()
    fill_cache([mounts[0] / "shot"])
    (mounts[0] / "shot").rename(mounts[0] / "moved")
    (mounts[1] / "moved").rename(mounts[1] / "again")
    with expect_errno(errno.ENOENT):
        (mounts[0] / "moved").stat()


@pytest.mark.parametrize("ending", [
    "time.sleep(1000)", "while True: pass", "os._exit(0)",
    pytest.param("source, target = os.open('/dev/urandom', 0), os.open('/dev/null', os.O_WRONLY)\n"
                 "while True: os.sendfile(target, source, None, 1 << 30)", id="kernel_mode")])
def test_caller_that_sends_no_further_request_delays_no_walk(cluster, mounts, ending):
    """The last request of open(O_PATH) is the lookup that starts the timeout."""
    (mounts[0] / "shot").mkdir()
    for _ in range(10):
        (mounts[0] / "shot").stat()
        time.sleep(0.05)
    time.sleep(0.2)
    script = f"import os, sys, time\nos.open(sys.argv[1], os.O_PATH)\nprint(flush=True)\n{ending}"
    cluster.start_child(sys.executable, "-c", script, mounts[0] / "shot",
                        stdout=PIPE).stdout.readline()
    (mounts[1] / "shot").rename(mounts[1] / "moved")
    with expect_errno(errno.ENOENT):
        (mounts[0] / "shot").stat()


@requires_root
def test_caller_in_an_uninterruptible_sleep_delays_no_walk(cluster, mounts):
    """posix_spawn(3) keeps its caller in state D while the child waits for the FIFO's writer."""
    (mounts[0] / "shot").mkdir()
    fifo_path = cluster.directory / "fifo"
    os.mkfifo(fifo_path)
    script = """if True:
        import os, sys, time
        for _ in range(10):
            os.stat(sys.argv[1])
            time.sleep(0.05)
        time.sleep(0.2)
        os.open(sys.argv[1], os.O_PATH)
        os.posix_spawn("/bin/true", ["true"], {}, file_actions=[
            (os.POSIX_SPAWN_OPEN, 1, sys.argv[3], os.O_WRONLY | os.O_CREAT, 0o600),
            (os.POSIX_SPAWN_OPEN, 0, sys.argv[2], os.O_RDONLY, 0)])"""
    flag_path = cluster.directory / "spawned"
    cluster.start_child(sys.executable, "-c", script, mounts[0] / "shot", fifo_path, flag_path)
    wait_until(flag_path.exists, "the caller waits for its child")
    try:
        (mounts[1] / "shot").rename(mounts[1] / "moved")
        with expect_errno(errno.ENOENT):
            (mounts[0] / "shot").stat()
    finally:
        os.close(os.open(fifo_path, os.O_WRONLY))


@requires_root
def test_caller_that_is_blocked_in_another_mount_delays_no_walk(cluster, mounts):
    """After SIGKILL, a thread waits uninterruptibly for the reply to its FLUSH."""
    (mounts[0] / "shot").mkdir()
    agent = FileAgent(cluster)
    pid = agent.run_call("getpid")
    descriptor = agent.create_file(mounts[1] / "frame", 1, 1)
    fill_cache([mounts[0] / "shot"], DIRECTORY_WARMUP_SECONDS)
    time.sleep(0.2)
    agent.run_call("open", mounts[0] / "shot", os.O_PATH)
    cluster.pause("mount-1")
    try:
        agent.start_call("close", descriptor)
        os.kill(pid, signal.SIGKILL)
        wait_until(lambda: get_process_state(pid) == "D", "the caller waits for mount-1")
        (mounts[0] / "shot").rename(mounts[0] / "moved")
    finally:
        cluster.resume("mount-1")


@requires_root
def test_revoked_search_permission_applies_at_once(mounts):
    (mounts[0] / "show/shot").mkdir(parents=True)
    assert run_unprivileged("stat", mounts[0] / "show/shot") == 0
    with repeat_in_background(lambda _: fill_cache([mounts[0] / "show/shot"], 0.2)):
        fill_cache([])
        (mounts[1] / "show").chmod(0o700)
        assert run_unprivileged("stat", mounts[0] / "show/shot") != 0


@requires_root
@pytest.mark.parametrize("changes, call, is_permitted", [
    ([(1, os.chown, (0, 0))], lambda path: os.chmod(path, 0o777), False),
    ([(1, os.chown, (UNPRIVILEGED_ID, 7))], lambda path: os.chown(path, -1, 7), True),
    ([(0, os.chown, (0, 0)), (1, os.chown, (UNPRIVILEGED_ID, UNPRIVILEGED_ID))],
     lambda path: os.chmod(path, 0o777), True)], ids=["owner", "group", "restored_owner"])
def test_call_on_a_cached_directory_checks_its_current_owner(mounts, changes, call, is_permitted):
    """The kernel does not read the attributes of the last component before these calls."""
    (mounts[0] / "shot").mkdir()
    os.chown(mounts[0] / "shot", UNPRIVILEGED_ID, UNPRIVILEGED_ID)
    fill_cache([mounts[0] / "shot"])
    for mount_index, change, arguments in changes:
        change(mounts[mount_index] / "shot", *arguments)
    with switch_user(UNPRIVILEGED_ID, [UNPRIVILEGED_ID]):
        with nullcontext() if is_permitted else expect_errno(errno.EPERM):
            call(mounts[0] / "shot")


@requires_root
def test_cached_directory_that_becomes_sticky_refuses_attributes(mounts):
    (mounts[0] / "shot").mkdir()
    (mounts[0] / "shot").chmod(0o777)
    fill_cache([mounts[0] / "shot"])
    (mounts[1] / "shot").chmod(0o1777)
    with switch_user(UNPRIVILEGED_ID, [UNPRIVILEGED_ID]), expect_errno(errno.EPERM):
        os.setxattr(mounts[0] / "shot", "user.tag", b"value")


@requires_root
def test_working_directory_and_bind_mount_survive_changes(cluster, mounts):
    shot = mounts[0] / "show/shot"
    (shot / "scratch").mkdir(parents=True)
    (cluster.directory / "local/marker").mkdir(parents=True)
    run_program("mount", "--bind", cluster.directory / "local", shot / "scratch")
    try:
        with open_descriptor(shot, os.O_PATH) as descriptor:
            for change in [lambda: (mounts[1] / "show/other").mkdir(),
                           lambda: (mounts[1] / "show/shot").chmod(0o750),
                           lambda: cluster.kill(cluster.get_leader())]:
                fill_cache([shot / "scratch"], DIRECTORY_WARMUP_SECONDS)
                change()
                os.utime(mounts[1] / "show")
                assert (shot / "scratch/marker").is_dir()
                assert os.readlink(f"/proc/self/fd/{descriptor}") == str(shot)
    finally:
        run_program("umount", shot / "scratch")


def test_renames_of_cached_directories_on_both_mounts_do_not_deadlock(mounts):
    """Each rename and each create holds the lock of a directory whose entries are changing."""
    def walk_paths(mount_path):
        for name in "xy":
            assert stat.S_ISDIR((mount_path / name / "frames").stat().st_mode)
        (mount_path / "file").touch()

    def exchange_directories(mount_path):
        with repeat_in_background(lambda _: walk_paths(mount_path)):
            for _ in range(15):
                rename_with_flags(mount_path / "x", mount_path / "y", RENAME_EXCHANGE)
                time.sleep(0.05)

    for name in "xy":
        (mounts[0] / name / "frames").mkdir(parents=True)
    inode_id = (mounts[0] / "x").stat().st_ino
    run_in_parallel(exchange_directories, mounts)
    assert [(mount_path / "x").stat().st_ino for mount_path in mounts] == [inode_id] * 2
