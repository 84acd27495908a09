"""open_by_handle_at gives ESTALE for an existing file once the kernel has evicted its inode.

Needs root. To evict the inode without drop_caches, B renames the file and A looks up the old name.
Source: CurvineIO/curvine#1415.
"""

import ctypes
import errno
import os
import struct
import time

from c_library import LIBC
from case_setup import check_shared_directory, run_and_exit


AT_FDCWD = -100
MAX_HANDLE_SIZE = 128


def open_handle(mount_descriptor, handle):
    """Returns None if handle can be opened, and the name of the errno otherwise."""
    descriptor = LIBC.open_by_handle_at(mount_descriptor, handle, os.O_RDONLY)
    if descriptor < 0:
        return errno.errorcode[ctypes.get_errno()]
    os.close(descriptor)
    return None


def find_failure(directories):
    path = os.path.join(directories[0], "frame")
    with open(path, "wb") as stream:
        stream.write(b"data")
    handle = ctypes.create_string_buffer(struct.pack("I", MAX_HANDLE_SIZE), 8 + MAX_HANDLE_SIZE)
    if LIBC.name_to_handle_at(AT_FDCWD, os.fsencode(path), handle, ctypes.byref(ctypes.c_int()), 0):
        return f"name_to_handle_at gave {errno.errorcode[ctypes.get_errno()]}"
    mount_descriptor = os.open(directories[0], os.O_RDONLY)
    try:
        if error_name := open_handle(mount_descriptor, handle):
            return f"open_by_handle_at gave {error_name} before the eviction"
        time.sleep(0.5)  # FUSE releases a closed file asynchronously.
        os.rename(os.path.join(directories[1], "frame"), os.path.join(directories[1], "renamed"))
        os.path.exists(path)
        if error_name := open_handle(mount_descriptor, handle):
            return f"open_by_handle_at gave {error_name} for a file that exists under a new name"
    finally:
        os.close(mount_descriptor)
    return None


if __name__ == "__main__":
    run_and_exit(lambda: check_shared_directory(find_failure))
