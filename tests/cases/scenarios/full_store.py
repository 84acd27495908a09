"""A store whose state approaches its memory limit."""

import os
import signal

from case_setup import ARENAFS, KIB, MIB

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
