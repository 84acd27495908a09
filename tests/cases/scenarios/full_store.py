"""A store whose state approaches its memory limit."""

import os
import signal

from case_setup import KIB, MIB

MEMORY_LIMIT = 768 * MIB
VALUE = bytes(64 * KIB)
ATTRIBUTES_PER_FILE = 3


def restart_replicas(cluster, memory_limit: int, first_index: int = 0) -> None:
    names = cluster.get_names("metadata-")[first_index:]
    cluster.kill(*names, signal_number=signal.SIGTERM)
    for name in names:
        cluster.start_process(name, launcher=["prlimit", f"--data={memory_limit}"])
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
