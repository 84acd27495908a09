"""Single calls through io_uring and Linux AIO. The writes have the interface of os.pwritev()."""

import ctypes
import mmap
import os
import struct
from contextlib import ExitStack

from system_calls import LIBC

SYS_IO_URING_SETUP, SYS_IO_URING_ENTER = 425, 426
SYS_IO_SETUP, SYS_IO_DESTROY, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = {
    "x86_64": (206, 207, 208, 209), "aarch64": (0, 1, 4, 2)}[os.uname().machine]
IORING_OFF_SQES = 0x10000000
IORING_OP_WRITE, IORING_OP_FSETXATTR = 23, 41
IORING_ENTER_GETEVENTS = 1
IOCB_CMD_PWRITE = 1
# In struct io_uring_params.
SQ_TAIL_FIELD_OFFSET, CQES_FIELD_OFFSET = 44, 100


def check_result(result):
    if result < 0:
        raise OSError(-result, os.strerror(-result))
    return result


def is_io_uring_available():
    ring = LIBC.syscall(SYS_IO_URING_SETUP, 1, ctypes.create_string_buffer(120))
    if ring >= 0:
        os.close(ring)
    return ring >= 0


def run_submission(entry, unmaps_entry=False):
    """With `unmaps_entry`, no other process can read the submission entry."""
    parameters = ctypes.create_string_buffer(120)
    ring = LIBC.syscall(SYS_IO_URING_SETUP, 1, parameters)
    tail_offset, cqes_offset = (struct.unpack_from("I", parameters, field_offset)[0]
                                for field_offset in (SQ_TAIL_FIELD_OFFSET, CQES_FIELD_OFFSET))
    with ExitStack() as stack:
        stack.callback(os.close, ring)
        queues = stack.enter_context(mmap.mmap(ring, mmap.PAGESIZE))
        entries = stack.enter_context(mmap.mmap(ring, mmap.PAGESIZE, offset=IORING_OFF_SQES))
        entries.write(entry)
        if unmaps_entry:
            entries.close()
        struct.pack_into("I", queues, tail_offset, 1)
        assert LIBC.syscall(SYS_IO_URING_ENTER, ring, 1, 1, IORING_ENTER_GETEVENTS, None, 0) == 1
        return check_result(struct.unpack_from("8xi", queues, cqes_offset)[0])


def write_with_io_uring(descriptor, data, offset, flags=0, unmaps_entry=False):
    buffer = ctypes.create_string_buffer(data)
    return run_submission(struct.pack("B3xiQQII", IORING_OP_WRITE, descriptor, offset,
                                      ctypes.addressof(buffer), len(data), flags), unmaps_entry)


def set_attribute_with_io_uring(descriptor, name, value):
    buffers = [ctypes.create_string_buffer(text) for text in (value, name)]
    run_submission(struct.pack("B3xiQQI", IORING_OP_FSETXATTR, descriptor,
                               *map(ctypes.addressof, buffers), len(value)))


def write_with_aio(descriptor, data, offset, flags=0):
    """If `data` is None, the buffer has an invalid address."""
    context = ctypes.c_ulong()
    assert LIBC.syscall(SYS_IO_SETUP, 1, ctypes.byref(context)) == 0
    buffer = ctypes.create_string_buffer(data or b"")
    address, length = (1, 1) if data is None else (ctypes.addressof(buffer), len(data))
    block = ctypes.create_string_buffer(struct.pack(
        "12xIH2xIQQq16x", flags, IOCB_CMD_PWRITE, descriptor, address, length, offset))
    event = ctypes.create_string_buffer(32)
    try:
        assert LIBC.syscall(SYS_IO_SUBMIT, context, 1,
                            ctypes.byref(ctypes.c_void_p(ctypes.addressof(block)))) == 1
        assert LIBC.syscall(SYS_IO_GETEVENTS, context, 1, 1, event, None) == 1
    finally:
        LIBC.syscall(SYS_IO_DESTROY, context)
    return check_result(struct.unpack_from("16xq", event)[0])
