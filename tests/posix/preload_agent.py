"""The calls that test_preload.py makes with and without the preload library."""

import ctypes
import fcntl
import os
import platform
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from c_library import LIBC
from file_agent import AT_FDCWD, call_c_library, serve_calls

STATX_BASIC_STATS_AND_MOUNT_ID = 0x17ff
CLONE_NEWNET = 0x40000000
SYS_SETRESUID = {"x86_64": 117, "aarch64": 147}[platform.machine()]
# The fields up to stx_mnt_id.
STATX_COMPARED_SIZE = 152
for function_name in ["fopen", "opendir", "readdir", "realpath"]:
    getattr(LIBC, function_name).restype = ctypes.c_void_p
LIBC.telldir.restype = ctypes.c_long


def try_call(function, *arguments, **options):
    try:
        return function(*arguments, **options)
    except OSError as error:
        return os.strerror(error.errno)


def read_status(path, **options):
    status = os.stat(path, **options)
    return {name: getattr(status, name) for name in dir(status) if name.startswith("st_")}


def read_extended_status(path):
    buffer = ctypes.create_string_buffer(256)
    call_c_library("statx", AT_FDCWD, path.encode(), 0, STATX_BASIC_STATS_AND_MOUNT_ID, buffer)
    return buffer.raw[:STATX_COMPARED_SIZE].hex()


def identify_opened_file(path, flags):
    descriptor = os.open(path, flags | os.O_NONBLOCK)
    try:
        return descriptor, os.fstat(descriptor).st_ino, LIBC.isatty(descriptor), ctypes.get_errno()
    finally:
        os.close(descriptor)


def read_with_stdio(path):
    stream = ctypes.c_void_p(LIBC.fopen(path.encode(), b"rb"))
    if not stream:
        raise OSError(ctypes.get_errno(), path)
    character = LIBC.fgetc(stream)
    LIBC.fclose(stream)
    return character


def resolve_path(path):
    buffer = ctypes.create_string_buffer(4096)
    allocated = LIBC.realpath(path.encode(), None)
    if not LIBC.realpath(path.encode(), buffer):
        return os.strerror(ctypes.get_errno()), buffer.value.decode(), allocated
    return buffer.value.decode(), ctypes.string_at(allocated).decode()


def describe_attributes(path):
    names = ["system.posix_acl_access", "system.posix_acl_default", "security.selinux", "user.a"]
    return [[try_call(os.listxattr, path, follow_symlinks=follows_link),
             *(str(try_call(os.getxattr, path, name, follow_symlinks=follows_link))
               for name in names)] for follows_link in [True, False]]


def change_entries(paths):
    """Leaves the tree as it was."""
    return [[try_call(os.mkdir, f"{path}/a"), try_call(os.mkdir, f"{path}/a"),
             try_call(os.unlink, f"{path}/a"), try_call(os.rename, f"{path}/a", f"{path}/.."),
             try_call(os.rename, f"{path}/a", f"{path}/b"), try_call(os.rmdir, f"{path}/a"),
             try_call(os.rmdir, f"{path}/b/."), try_call(os.rmdir, f"{path}/b"),
             try_call(os.symlink, "x", f"{path}/a"), try_call(os.unlink, f"{path}/a")]
            for path in paths]


def list_entries(path):
    return [(entry.name, entry.inode(), entry.is_symlink()) for entry in os.scandir(path)]


def list_with_seeks(path):
    """Returns the offsets of a listing, of its part after the third entry, and of a rewound one."""
    stream = ctypes.c_void_p(LIBC.opendir(path.encode()))

    def read_offsets():
        return [LIBC.telldir(stream) for _ in iter(lambda: LIBC.readdir(stream), None)]

    listings = [read_offsets()]
    LIBC.seekdir(stream, ctypes.c_long(listings[0][2]))
    listings.append(read_offsets())
    LIBC.rewinddir(stream)
    listings.append(read_offsets())
    LIBC.closedir(stream)
    return listings


def count_entries_after_removal(path):
    stream = ctypes.c_void_p(LIBC.opendir(path.encode()))
    os.rmdir(path)
    count = len(list(iter(lambda: LIBC.readdir(stream), None)))
    LIBC.closedir(stream)
    return count


def query_paths(paths):
    """Makes only calls that the library can answer alone."""
    return {path: [try_call(read_status, path), try_call(read_status, path, follow_symlinks=False),
                   try_call(read_extended_status, path), try_call(os.readlink, path),
                   try_call(call_c_library, "access", path.encode(), os.F_OK)] for path in paths}


def describe_paths(paths):
    results = query_paths(paths)
    for path in paths:
        results[path] += [try_call(call_c_library, "access", path.encode(), mode)
                          for mode in [os.R_OK, os.W_OK, os.X_OK]]
        results[path] += [try_call(identify_opened_file, path, flags) for flags in
                          [os.O_RDONLY, os.O_NOFOLLOW, os.O_DIRECTORY, os.O_PATH]]
        results[path] += [resolve_path(path), describe_attributes(path)]
        results[path] += [try_call(list_entries, path), try_call(read_with_stdio, path)]
    return results


def call_with_invalid_pointers(path):
    buffer = ctypes.create_string_buffer(256)
    return [try_call(call_c_library, "stat", *arguments) for pointer in [None, 0xdeadc0de]
            for arguments in [(ctypes.c_void_p(pointer), buffer),
                              (path.encode(), ctypes.c_void_p(pointer))]]


def read_file(path):
    with open(path) as file:
        return file.read()


def can_stat_in_children(path, uid):
    """Tries stat(2) as `uid` after a fork, and after an exec."""
    if (pid := os.fork()) == 0:
        os.setuid(uid)
        os._exit(0 if os.path.exists(path) else 1)
    return [os.waitpid(pid, 0)[1] == 0,
            subprocess.run(["test", "-e", path], user=uid, check=False).returncode == 0]


def read_in_threads(paths):
    """Also reads in a frequent signal handler."""
    signal.signal(signal.SIGALRM, lambda *_: os.stat(paths[0]))
    signal.setitimer(signal.ITIMER_REAL, 0.01, 0.01)
    with ThreadPoolExecutor(8) as executor:
        contents = list(executor.map(read_file, paths))
    signal.setitimer(signal.ITIMER_REAL, 0)
    return contents


def replace_other_descriptors(path):
    """Puts a descriptor of `path` at the number of each one above standard error."""
    numbers = [int(name) for name in os.listdir("/proc/self/fd") if int(name) > 3]
    descriptor = os.open(path, os.O_RDONLY)
    return [os.dup2(descriptor, number) for number in numbers if number != descriptor]


def read_shared_tables():
    """Returns the printable bytes of each mapped table, or None if it can be made writable."""
    contents = []
    for line in read_file("/proc/self/maps").splitlines():
        if "memfd:arenafs-preload" in line and " r--s " in line:
            start, end = (int(address, 16) for address in line.split()[0].split("-"))
            is_writable = LIBC.mprotect(ctypes.c_void_p(start), 4096, 3) == 0
            content = ctypes.string_at(start, end - start).replace(b"\0", b"")
            contents.append(None if is_writable else content.decode("ascii", "ignore"))
    return contents


def enter_network_namespace():
    call_c_library("unshare", CLONE_NEWNET)


def set_file_system_user(uid):
    LIBC.setfsuid(uid)


def set_thread_user(uid):
    call_c_library("syscall", SYS_SETRESUID, uid, uid, uid)


def read_positioned(path):
    with open(path, "rb", buffering=0) as file:
        os.pread(file.fileno(), 1, 0)


def list_library_resources():
    """Returns the modes of the daemon's mapped memory, and "directory" for O_PATH descriptors."""
    kinds = {line.split()[1] for line in read_file("/proc/self/maps").splitlines()
             if "memfd:arenafs-preload" in line}
    if any((flags := LIBC.fcntl(number, fcntl.F_GETFL)) > 0 and flags & os.O_PATH
           for number in range(1024)):
        kinds.add("directory")
    return sorted(kinds)


if __name__ == "__main__":
    sys.exit(serve_calls(change_entries, describe_attributes, resolve_path,
                         query_paths, describe_paths, list_with_seeks, call_with_invalid_pointers,
                         read_file, can_stat_in_children, read_in_threads, read_shared_tables,
                         replace_other_descriptors, set_file_system_user, set_thread_user,
                         read_positioned, list_library_resources,
                         count_entries_after_removal, enter_network_namespace))
