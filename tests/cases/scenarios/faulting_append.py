"""An append whose buffer causes a page fault."""

import contextlib
import errno
import os
import struct

from case_calls import read_file, try_call, write_file
from case_containers import start_cluster_for_container
from case_setup import IS_CONTROL
from scenarios.io_uring_writes import submit_write


def is_data_lost(has_intermediate_size: bool, is_renamed: bool = False,
                 has_buffered_handle: bool = False, has_capability: bool = False) -> bool:
    with (start_cluster_for_container(mounts=2, size="64M") as cluster,
          contextlib.ExitStack() as handles):
        a, b = (mount / "render.log" for mount in cluster.get_mount_paths())
        descriptor = os.open(a, os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DIRECT)
        if has_buffered_handle:
            handles.enter_context(open(a, "r+b"))
        if is_renamed:
            b = b.rename(b.with_suffix(".old"))
            write_file(b, b"record")
        if has_capability:
            os.setxattr(b, "security.capability", struct.pack("5I", 0x2000000, 1, 0, 0, 0))
        if not IS_CONTROL:
            try_call(os.getxattr, descriptor, "security.capability")
        if has_intermediate_size:
            write_file(b, b"record")
            os.fstat(descriptor)
        write_file(b, b"record of B")
        result = submit_write(descriptor, address=0, length=4096)
        os.close(descriptor)
        assert result == -errno.EFAULT, f"the append returned result={result}"
        content = read_file(b)
    print(f"content after A's failed append: {content!r}")
    return bool(content != b"record of B")
