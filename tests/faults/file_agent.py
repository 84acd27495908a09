"""Makes system calls in a separate process.

A test cannot hold a descriptor of a faulty mount itself: each of its subprocesses would close
an inherited copy, which flushes the file and blocks while the mount is paused.
"""

import contextlib
import ctypes
import dataclasses
import fcntl
import json
import mmap
import os
import random
import select
import subprocess
import sys
import time

from c_library import LIBC
from harness import TIMEOUT_SECONDS

# Shared mappings, by descriptor.
MAPPINGS = {}
AT_FDCWD = -100
CLONE_NEWNS = 0x20000
MS_BIND, MS_REC, MS_PRIVATE = 0x1000, 0x4000, 0x40000
SYS_OPEN_TREE, OPEN_TREE_CLONE = 428, 1
SYS_MOVE_MOUNT, MOVE_MOUNT_EMPTY_PATHS = 429, 0x44


def generate_data(seed, size):
    return random.Random(seed).randbytes(size)


def write_data(descriptor, seed, size):
    return os.write(descriptor, generate_data(seed, size))


def read_data(descriptor, size):
    return os.pread(descriptor, size, 0).hex()


def map_file(descriptor, size):
    """Also reads the pages, because a page fault through a failed handle raises SIGBUS."""
    MAPPINGS[descriptor] = mmap.mmap(descriptor, size)
    MAPPINGS[descriptor].read()


def write_mapping(descriptor, seed):
    MAPPINGS[descriptor][:] = generate_data(seed, len(MAPPINGS[descriptor]))


def sync_and_unmap_file(descriptor):
    with MAPPINGS.pop(descriptor) as mapping:
        mapping.flush()


def poll_status(path, flag_path):
    """Repeats stat(path). Returns the first result that began after `flag_path` was created."""
    while not os.path.exists(flag_path):
        with contextlib.suppress(OSError):
            os.stat(path)
    return os.stat(path)


def poll_data(descriptor, flag_path):
    """Like poll_status(), but returns the first bytes of an open file."""
    while not os.path.exists(flag_path):
        read_data(descriptor, 100)
    return read_data(descriptor, 100)


def call_c_library(name, *arguments):
    result = getattr(LIBC, name)(*arguments)
    if result < 0:
        raise OSError(ctypes.get_errno(), name)
    return result


def enter_mount_namespace():
    call_c_library("unshare", CLONE_NEWNS)
    call_c_library("mount", None, b"/", None, MS_REC | MS_PRIVATE, None)


def bind_directory(source, target):
    call_c_library("mount", source.encode(), target.encode(), None, MS_BIND, None)


def mount_onto_descriptor(descriptor):
    """Binds /mnt onto an open directory, and returns a descriptor of the new mount's root."""
    root = call_c_library("syscall", SYS_OPEN_TREE, AT_FDCWD, b"/mnt", OPEN_TREE_CLONE)
    call_c_library("syscall", SYS_MOVE_MOUNT, root, b"", descriptor, b"", MOVE_MOUNT_EMPTY_PATHS)
    return root


def serve_calls(*extra_functions):
    functions = vars(os) | {function.__name__: function for function in
                            [write_data, read_data, map_file, write_mapping, sync_and_unmap_file,
                             poll_status, poll_data, enter_mount_namespace, bind_directory,
                             mount_onto_descriptor, fcntl.flock, *extra_functions]}
    print(flush=True)
    for line in sys.stdin:
        name, *arguments = json.loads(line)
        try:
            outcome = [functions[name](*arguments), 0]
        except OSError as error:
            outcome = [None, error.errno]
        print(json.dumps([*outcome, time.monotonic()]), flush=True)


@dataclasses.dataclass
class Outcome:
    value: object
    # Zero after a success.
    error_number: int
    # On the clock of time.monotonic(), which all processes share.
    end_time: float


class FileAgent:
    """Runs one function of `os` or of this module at a time."""

    def __init__(self, cluster, command=(sys.executable, __file__)):
        self._process = cluster.start_child(
            *command, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
            env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)})
        self._read_line()

    def start_call(self, name, *arguments):
        print(json.dumps([name, *arguments], default=str), file=self._process.stdin, flush=True)

    def wait_for_outcome(self):
        return Outcome(*json.loads(self._read_line()))

    def try_call(self, name, *arguments):
        self.start_call(name, *arguments)
        return self.wait_for_outcome()

    def run_call(self, name, *arguments):
        """Asserts that the call succeeds and returns its value."""
        outcome = self.try_call(name, *arguments)
        assert outcome.error_number == 0, f"{name}{arguments}: {os.strerror(outcome.error_number)}"
        return outcome.value

    def create_file(self, path, seed, size):
        """Returns the descriptor of a new file that holds generate_data(seed, size), synced."""
        descriptor = self.run_call("open", path, os.O_RDWR | os.O_CREAT | os.O_EXCL)
        assert self.run_call("write_data", descriptor, seed, size) == size
        self.run_call("fsync", descriptor)
        return descriptor

    def _read_line(self):
        poller = select.poll()
        poller.register(self._process.stdout, select.POLLIN)
        assert poller.poll(TIMEOUT_SECONDS * 1000), f"a call blocked for {TIMEOUT_SECONDS} s"
        line = self._process.stdout.readline()
        assert line, f"the agent exited with code {self._process.wait()}"
        return line


if __name__ == "__main__":
    serve_calls()
