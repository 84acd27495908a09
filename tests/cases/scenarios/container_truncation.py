"""A truncation through a daemon in a container."""

import collections
import os
import threading
import time

from c_library import LIBC
from case_calls import try_call, write_file
from case_containers import start_cluster_for_container
from case_setup import KIB, MIB


def append_records(open_log, stop_requested):
    while not stop_requested.is_set():
        descriptor = open_log()
        try_call(os.write, descriptor, bytes(64 * KIB))
        LIBC.close(descriptor)


def is_truncation_refused(has_remote_writer: bool, shares_descriptor: bool = False,
                          is_renamed: bool = False) -> bool:
    with start_cluster_for_container(mounts=2 if has_remote_writer else 1) as cluster:
        directory = cluster.get_mount_path(0) / "logs"
        directory.mkdir()
        write_file(directory / "frame", bytes(MIB - 8 * KIB if has_remote_writer else MIB))
        path = directory / "render.log"
        write_file(path, b"")
        cluster.run_command("quota", "set", directory, "--bytes", "1MiB")
        flags = os.O_WRONLY | os.O_APPEND
        descriptor = os.open(path, flags if shares_descriptor else os.O_WRONLY)
        remote_path = cluster.get_mount_path(1) / "logs/render.log"
        if is_renamed:
            remote_path = remote_path.rename(remote_path.with_suffix(".old"))

        def open_log():
            return os.dup(descriptor) if shares_descriptor else os.open(path, flags)

        stop_requested = threading.Event()
        writer = threading.Thread(target=append_records, args=(open_log, stop_requested))
        writer.start()
        outcomes = collections.Counter()
        deadline = time.monotonic() + 4
        while time.monotonic() < deadline:
            if has_remote_writer:
                write_file(remote_path, b"record of B")
            outcomes[try_call(os.ftruncate, descriptor, 0)] += 1
            time.sleep(0.01)
        stop_requested.set()
        writer.join()
        LIBC.close(descriptor)
    print(f"outcomes of ftruncate: {dict(outcomes)}")
    return set(outcomes) != {"ok"}
