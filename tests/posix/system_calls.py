"""Linux system calls that the standard library lacks, and helpers for the POSIX tests."""

import ctypes
import fcntl
import mmap
import os
import struct
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from c_library import LIBC
from harness import TIMEOUT_SECONDS, wait_until
from progress import run_process

KIB = 1 << 10
MIB = 1 << 20
PAGE_SIZE = mmap.PAGESIZE
UNPRIVILEGED_ID = 4321
AT_FDCWD = -100
AT_SYMLINK_FOLLOW = 0x400
RENAME_NOREPLACE, RENAME_EXCHANGE = 1, 2
FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, FALLOC_FL_ZERO_RANGE = 1, 2, 16
ACL_USER_OBJ, ACL_USER, ACL_GROUP_OBJ, ACL_GROUP, ACL_MASK, ACL_OTHER = 1, 2, 4, 8, 16, 32
ACCESS_ACL_NAME, DEFAULT_ACL_NAME = "system.posix_acl_access", "system.posix_acl_default"
FLOCK_FORMAT = "hhqqi4x"

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="changes the user ID")


@contextmanager
def expect_errno(expected):
    with pytest.raises(OSError) as error:
        yield
    assert error.value.errno == expected


@contextmanager
def open_descriptor(path, flags):
    descriptor = os.open(path, flags, 0o644)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def call_libc(name, *arguments):
    if getattr(LIBC, name)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), name)


def rename_with_flags(source, target, flags):
    call_libc("renameat2", AT_FDCWD, os.fsencode(source), AT_FDCWD, os.fsencode(target), flags)


def link_descriptor(descriptor, path):
    call_libc("linkat", AT_FDCWD, b"/proc/self/fd/%d" % descriptor, AT_FDCWD, os.fsencode(path),
              AT_SYMLINK_FOLLOW)


def allocate_range(descriptor, mode, offset, length):
    call_libc("fallocate", descriptor, mode, ctypes.c_long(offset), ctypes.c_long(length))


def map_shared(descriptor, size):
    """Returns the address. Unlike the mmap module, it keeps no duplicate of `descriptor`."""
    return ctypes.c_void_p(LIBC.mmap(None, ctypes.c_size_t(size), mmap.PROT_READ | mmap.PROT_WRITE,
                                     mmap.MAP_SHARED, descriptor, ctypes.c_long(0)))


def encode_acl(entries):
    """`entries` are tuples (tag, permissions, ID), sorted by tag. The ID is -1 where unused."""
    return struct.pack("I", 2) + b"".join(struct.pack("HHi", *entry) for entry in entries)


def control_lock(descriptor, command, lock_type, start=0, length=0):
    """Calls fcntl(2) with a struct flock, and returns its (type, start, length) afterwards."""
    request = struct.pack(FLOCK_FORMAT, lock_type, os.SEEK_SET, start, length, 0)
    lock_type, _, start, length, _ = struct.unpack(
        FLOCK_FORMAT, fcntl.fcntl(descriptor, command, request))
    return lock_type, start, length


def run_program(*command, **options):
    """Asserts that the program succeeds, and returns its output."""
    result = run_process(command, TIMEOUT_SECONDS, **options)
    assert result.returncode == 0, f"{command}: {result.stdout}{result.stderr}"
    return result.stdout


@contextmanager
def switch_user(uid, gids):
    old_gids = os.getgroups()
    os.setgroups(gids)
    os.setegid(gids[0])
    os.seteuid(uid)
    try:
        yield
    finally:
        os.seteuid(0)
        os.setegid(0)
        os.setgroups(old_gids)


def run_unprivileged(*command, capability=None):
    """Returns the exit code. `capability` is a name such as "fowner", and is the only one."""
    options = [f"--inh-caps=+{capability}", f"--ambient-caps=+{capability}"] if capability else []
    return subprocess.run(
        ["setpriv", f"--reuid={UNPRIVILEGED_ID}", f"--regid={UNPRIVILEGED_ID}", "--clear-groups",
         *options, *command], capture_output=True, timeout=TIMEOUT_SECONDS).returncode


def get_used_bytes(mount_path):
    status = os.statvfs(mount_path)
    return (status.f_blocks - status.f_bfree) * status.f_frsize


def wait_for_reclaim(mount_path):
    """Waits until the store has reclaimed an inode that this function deletes."""
    # A replaced inode has the longest grace period. A descriptor would delay that of a file.
    for name in ("replaced", "replacement"):
        (mount_path / name).mkdir()
    with open_descriptor(mount_path / "replaced", os.O_PATH) as descriptor:
        os.rename(mount_path / "replacement", mount_path / "replaced")
        os.rmdir(mount_path / "replaced")
        wait_until(lambda: os.fstat(descriptor).st_ctime_ns == 0, "the inode was reclaimed")


def try_lock(lock_function, file):
    try:
        lock_function(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


@contextmanager
def repeat_in_background(function):
    """Calls function(index) in a loop on a thread. Yields a list with each result so far."""
    results = []
    stop_requested = threading.Event()

    def run_loop():
        while not stop_requested.is_set():
            results.append(function(len(results)))

    with ThreadPoolExecutor() as executor:
        loop = executor.submit(run_loop)
        try:
            yield results
        finally:
            stop_requested.set()
            loop.result()


def run_in_parallel(function, *argument_lists):
    """As map(), with one thread for each call."""
    with ThreadPoolExecutor(len(argument_lists[0])) as executor:
        return list(executor.map(function, *argument_lists))
