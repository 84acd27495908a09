"""Stores through a new descriptor while another descriptor of that file, from before a fence, is
still open. The control closes that one first.
"""

import ctypes
import mmap
import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from c_library import LIBC
from case_calls import map_shared, try_call
from case_setup import IS_CONTROL, start_cluster
from harness import wait_until

STORED_BYTE = b"s"


@contextmanager
def store_after_fence() -> Iterator[tuple[int, Path]]:
    """Yields the new descriptor after the writeback, and the file's path on another mount."""
    with start_cluster(mounts=2, size="64M") as cluster:
        path, other_path = (mount_path / "table" for mount_path in cluster.get_mount_paths())
        other_path.write_bytes(bytes(mmap.PAGESIZE))
        fenced_descriptor = os.open(path, os.O_RDWR)
        if IS_CONTROL:
            os.close(fenced_descriptor)
        cluster.run_command("fence", "mount-0")
        wait_until(lambda: try_call(path.with_name("probe").touch) == "ok", "mount-0 rejoined")
        descriptor = os.open(path, os.O_RDWR)
        address = map_shared(descriptor, mmap.PAGESIZE)
        try:
            ctypes.memmove(address, STORED_BYTE, 1)
            # Recalls the page lease, which writes the page back.
            with open(other_path, "ab") as file:
                file.write(b"a")
            yield descriptor, other_path
        finally:
            LIBC.munmap(address, mmap.PAGESIZE)
            try_call(os.close, descriptor)
            if not IS_CONTROL:
                try_call(os.close, fenced_descriptor)
