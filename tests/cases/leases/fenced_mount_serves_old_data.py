"""A mount that is cut off from the store and fenced returns overwritten data from its page cache.

P3 promises an error within 6 s, and docs/posix.md current data within about 1 s.
"""

import errno
import json
import mmap
import os
import subprocess
import time

from c_library import LIBC
from case_faults import Proxy, restart_mount
from case_setup import ARENAFS, IS_LOCAL, assert_correct, run_and_exit, start_mounts


def read_with_sendfile(descriptor):
    reader, writer = os.pipe()
    os.sendfile(writer, descriptor, 0, 3)
    return os.read(reader, 3)


def read_mapping(mapping):
    pid = os.fork()
    if pid == 0:
        os._exit(mapping[:3] == b"old")
    return {0: b"new", 1: b"old"}.get(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]), "SIGBUS")


def run_case():
    with start_mounts("--size", "256M") as (directory, a, b):
        proxy = Proxy()
        if not IS_LOCAL:
            restart_mount(directory, 0, proxy, "metadata")
        with open(b + "/file", "wb") as file:
            file.write(b"old" * 4096)
        descriptor = os.open(a + "/file", os.O_RDONLY)
        mapping = mmap.mmap(descriptor, 4096, prot=mmap.PROT_READ)
        calls = {
            "sendfile": lambda: read_with_sendfile(descriptor),
            "mmap": lambda: read_mapping(mapping),
            "pread": lambda: os.pread(descriptor, 3, 0),
        }
        assert all(call() == b"old" for call in calls.values())
        proxy.is_connected.clear()
        with open(b + "/file", "r+b") as file:
            file.write(b"new" * 4096)
        time.sleep(20)
        if not IS_LOCAL:
            status = subprocess.check_output(
                [ARENAFS, "status", "--config", directory + "/arenafs.toml", "--json"]
            )
            print({member["name"]: member["state"] for member in json.loads(status)["members"]})
        results = {}
        for name, call in calls.items():
            try:
                results[name] = call()
            except OSError as error:
                results[name] = errno.errorcode[error.errno]
        proxy.is_connected.set()
        time.sleep(2)
        mapping.close()
        LIBC.close(descriptor)
    stale_count = list(results.values()).count(b"old")
    print(results)
    print(
        f"calls that returned overwritten data 20 s after the partition began: {stale_count} of 3"
    )
    assert_correct(stale_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
