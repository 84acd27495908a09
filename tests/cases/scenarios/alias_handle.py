"""A file handle of a directory that another mount moves."""

import ctypes
import os
import struct
import time

from c_library import LIBC

MNT_DETACH = 2
MAX_HANDLE_SIZE = 128


def is_handle_stale(a: str, b: str, must_unmount: bool) -> bool:
    os.mkdir(b + "/first")
    root = os.open(a, os.O_DIRECTORY)
    try:
        holder = os.open("first", os.O_DIRECTORY, dir_fd=root)
        assert not must_unmount or LIBC.umount2(a.encode(), MNT_DETACH) == 0
        os.rename(b + "/first", b + "/second")
        time.sleep(1.5)
        handle = ctypes.create_string_buffer(struct.pack("I", MAX_HANDLE_SIZE),
                                             8 + MAX_HANDLE_SIZE)
        mount_id = ctypes.byref(ctypes.c_int())
        assert LIBC.name_to_handle_at(root, b"second", handle, mount_id, 0) == 0
        os.close(holder)
        os.rename(b + "/second", b + "/third")
        time.sleep(1.5)
        # The lookups of the old names evict both nodes.
        for name in ("first", "second", "third"):
            os.access(name, os.F_OK, dir_fd=root)
            time.sleep(0.2)
        descriptor = LIBC.open_by_handle_at(root, handle, os.O_DIRECTORY)
        if descriptor < 0:
            print(f"open_by_handle_at: {os.strerror(ctypes.get_errno())}")
            return True
        os.close(descriptor)
    finally:
        os.close(root)
    return False
