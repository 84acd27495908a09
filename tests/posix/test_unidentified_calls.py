"""Calls that the daemon cannot identify: 32-bit system calls, and those of io_uring."""

import ctypes
import errno
import mmap
import os
import struct
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from asynchronous_io import check_result, is_io_uring_available, set_attribute_with_io_uring

I386_WRITE = 4
I386_FCHMOD = 94
MAP_32BIT = 0x40
# The longest append that is atomic for such a caller.
RECORD_SIZE = (1 << 20) - 4096
RECORD_COUNT = 8


def get_address(memory):
    return ctypes.addressof(ctypes.c_char.from_buffer(memory))


def run_32_bit_call(number, first, second, third=0):
    # push rbx; mov eax, number; mov ebx, first; mov ecx, second; mov edx, third; int 0x80;
    # pop rbx; ret
    code = struct.pack("<2BIBIBIBI4B", 0x53, 0xB8, number, 0xBB, first, 0xB9, second, 0xBA, third,
                       0xCD, 0x80, 0x5B, 0xC3)
    memory = mmap.mmap(-1, len(code), prot=mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC)
    memory.write(code)
    result = ctypes.CFUNCTYPE(ctypes.c_int)(get_address(memory))()
    check_result(result)
    return result


def change_mode_with_32_bit_call(descriptor):
    run_32_bit_call(I386_FCHMOD, descriptor, 0o600)


def append_with_32_bit_calls(descriptor):
    """The buffer is not aligned, so it covers one page more than its size requires."""
    memory = mmap.mmap(-1, RECORD_SIZE + 1, flags=mmap.MAP_PRIVATE | MAP_32BIT)
    for index in range(RECORD_COUNT):
        memory[1:] = make_record(descriptor, index)
        assert run_32_bit_call(I386_WRITE, descriptor, get_address(memory) + 1,
                               RECORD_SIZE) == RECORD_SIZE


def make_record(descriptor, index):
    return struct.pack("<HH", descriptor, index) * (RECORD_SIZE // 4)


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


@pytest.mark.parametrize("kernel_features", ["current", "baseline"], indirect=True)
def test_concurrent_32_bit_appends_stay_whole(cluster, paths):
    with open(cluster.directory / "local", "wb") as file:
        if run_in_child(change_mode_with_32_bit_call, file.fileno()) != 0:
            pytest.skip("this kernel lacks 32-bit calls")
    with open(paths[0], "ab") as first, open(paths[1], "ab") as second:
        descriptors = [first.fileno(), second.fileno()]
        with ThreadPoolExecutor() as executor:
            assert list(executor.map(run_in_child, 2 * [append_with_32_bit_calls],
                                     descriptors)) == [0, 0]
    data = paths[0].read_bytes()
    keys = {make_record(descriptor, index): (descriptor, index)
            for descriptor in descriptors for index in range(RECORD_COUNT)}
    found_keys = [keys.get(data[offset:offset + RECORD_SIZE], (-1, offset))
                  for offset in range(0, len(data), RECORD_SIZE)]
    # The sort is stable, so each writer's records must be in order.
    assert sorted(found_keys, key=lambda key: key[0]) == sorted(keys.values())
