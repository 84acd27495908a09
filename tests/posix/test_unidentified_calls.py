"""A fenced descriptor changes no attribute, also in a call that the daemon cannot identify."""

import ctypes
import errno
import mmap
import os
import struct
import subprocess
import sys
from pathlib import Path

import pytest

from asynchronous_io import check_result, is_io_uring_available, set_attribute_with_io_uring

I386_FCHMOD = 94


def change_mode_with_32_bit_call(descriptor):
    # push rbx; mov eax, number; mov ebx, descriptor; mov ecx, mode; int 0x80; pop rbx; ret
    code = struct.pack("<2BIBIBI4B", 0x53, 0xB8, I386_FCHMOD, 0xBB, descriptor, 0xB9, 0o600,
                       0xCD, 0x80, 0x5B, 0xC3)
    memory = mmap.mmap(-1, len(code), prot=mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC)
    memory.write(code)
    address = ctypes.addressof(ctypes.c_char.from_buffer(memory))
    check_result(ctypes.CFUNCTYPE(ctypes.c_int)(address)())


def set_user_attribute(descriptor):
    set_attribute_with_io_uring(descriptor, b"user.name", b"value")


def run_in_child(function, descriptor):
    """Returns the error number. The child has not opened `descriptor`, and has no other."""
    program = (f"import sys, {Path(__file__).stem} as module\n"
               f"try: module.{function.__name__}({descriptor})\n"
               "except OSError as error: sys.exit(error.errno)")
    return subprocess.run([sys.executable, "-c", program], pass_fds=[descriptor],
                          env=os.environ | {"PYTHONPATH": ":".join(sys.path)}).returncode


@pytest.mark.cluster_flags(mounts=1)
@pytest.mark.parametrize("change_attribute", [change_mode_with_32_bit_call, set_user_attribute])
def test_only_the_live_descriptor_changes_attributes(cluster, paths, change_attribute):
    with open(cluster.directory / "local", "wb") as file:
        if not is_io_uring_available() or run_in_child(change_attribute, file.fileno()) != 0:
            pytest.skip("this kernel lacks the call")
    with open(paths[0], "wb") as fenced_file:
        cluster.run_command("fence", "mount-0")
        cluster.wait_until_writable(0)
        with open(paths[0], "ab") as live_file:
            change_time = paths[0].stat().st_ctime_ns
            assert run_in_child(change_attribute, fenced_file.fileno()) == errno.EIO
            assert paths[0].stat().st_ctime_ns == change_time
            assert run_in_child(change_attribute, live_file.fileno()) == 0
            assert paths[0].stat().st_ctime_ns > change_time
        with pytest.raises(OSError):
            fenced_file.close()
