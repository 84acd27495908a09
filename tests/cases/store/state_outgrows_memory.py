"""The metadata outgrows the memory of the replicas, which then all abort."""

import errno
import os
import signal

from case_calls import try_call
from case_setup import ARENAFS, KIB, MIB, assert_correct, run_and_exit, start_cluster
from harness import wait_until

MEMORY_LIMIT = 768 * MIB
VALUE = bytes(64 * KIB)
ATTRIBUTES_PER_FILE = 3


def restart_replicas(cluster, memory_limit: int, first_index: int = 0) -> None:
    names = cluster.get_names("metadata-")[first_index:]
    cluster.kill(*names, signal_number=signal.SIGTERM)
    for name in names:
        with open(cluster.directory / "log" / f"{name}.log", "a") as log:
            process = cluster.start_child(
                "prlimit", f"--data={memory_limit}", ARENAFS, "metadata-server",
                "--config", cluster.config_path, "--name", name, cwd=cluster.directory,
                stdout=log, stderr=log)
        (cluster.directory / "run" / f"{name}.pid").write_text(f"{process.pid}\n")
    cluster.wait_until_writable(0)


def fill_store(mount, max_size: int = MEMORY_LIMIT) -> int | None:
    """Returns the first errno, or None after `max_size` bytes of attributes."""
    try:
        for index in range(max_size // len(VALUE) // ATTRIBUTES_PER_FILE):
            (mount / str(index)).mkdir()
            for attribute_index in range(ATTRIBUTES_PER_FILE):
                os.setxattr(mount / str(index), f"user.{attribute_index}", VALUE)
    except OSError as error:
        return error.errno
    return None


def run_case() -> None:
    with start_cluster(mounts=1, metadata_servers=1, size="64M") as cluster:
        cluster.kill("scrubber-0", signal_number=signal.SIGTERM)
        mount = cluster.get_mount_path(0)
        restart_replicas(cluster, MEMORY_LIMIT)
        descriptor = os.open(mount / "frame", os.O_WRONLY | os.O_CREAT)
        error_number = fill_store(mount)
        print(f"the first error is {errno.errorcode.get(error_number)}")
        assert_correct(error_number == errno.ENOSPC)
        os.write(descriptor, b"data")
        os.close(descriptor)

        # The stored state is now above the limit.
        restart_replicas(cluster, MEMORY_LIMIT - 16 * MIB)
        assert_correct(try_call(os.mkdir, mount / "new") == os.strerror(errno.ENOSPC))
        for index in range(100):
            (mount / str(index)).rmdir()
        wait_until(lambda: try_call(os.mkdir, mount / "new") == "ok", "mkdir succeeded")
        assert_correct((mount / "frame").read_bytes() == b"data")


if __name__ == "__main__":
    run_and_exit(run_case)
