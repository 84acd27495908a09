"""A program that holds a lease of F_SETLEASE."""

import ctypes
import fcntl
import os
import signal

from c_library import LIBC
from case_calls import map_shared
from case_setup import IS_CONTROL

FILE_SIZE = 4096


def is_lease_broken(mount):
    received_signals = []
    signal.signal(signal.SIGIO, lambda number, _: received_signals.append(number))
    descriptor = os.open(f"{mount}/file", os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, FILE_SIZE)
    fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    address = map_shared(descriptor, FILE_SIZE)
    if not IS_CONTROL:
        ctypes.string_at(address, 1)
    fcntl.lockf(descriptor, fcntl.LOCK_EX)
    fcntl.lockf(descriptor, fcntl.LOCK_UN)
    LIBC.munmap(address, FILE_SIZE)
    os.close(descriptor)
    has_signal = bool(received_signals)
    print(f"SIGIO after the holder's own unlock: {has_signal}")
    return has_signal
