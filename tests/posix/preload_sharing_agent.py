"""The calls that test_preload_sharing.py makes with the preload library."""

import ctypes
import os
import platform
import shlex
import signal
import socket
import subprocess
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

from file_agent import call_c_library, serve_calls
from preload_read_agent import hash_file, read_records
from preload_write_agent import WRITE_FLAGS, write_records

PTRACE_TRACEME, PTRACE_SYSCALL = 0, 24
SYS_READ = {"x86_64": 0, "aarch64": 63}[platform.machine()]
SYS_PIDFD_GETFD = 438
# Appends to descriptor argv[1], or to the one that this socket receives, and stores the offset.
APPENDER_SOURCE = """
import fcntl, os, socket, sys
descriptor = int(sys.argv[1])
if os.readlink(f"/proc/self/fd/{descriptor}").startswith("socket:"):
    descriptor = socket.recv_fds(socket.socket(fileno=os.dup(descriptor)), 1, 1)[1][0]
fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
os.write(descriptor, b"x")
with open(sys.argv[2], "w") as file:
    file.write(str(os.lseek(descriptor, 0, os.SEEK_CUR)))
"""


def trace_child(prepare: Callable[[], object], call: Callable[[], object]) -> Iterator[int]:
    """Yields a child's ID while it is stopped before and after each system call of `call`."""
    if (child_id := os.fork()) == 0:
        call_c_library("ptrace", PTRACE_TRACEME, 0, None, None)
        prepare()
        os.kill(os.getpid(), signal.SIGSTOP)
        call()
        os._exit(0)
    while os.WIFSTOPPED(status := os.waitpid(child_id, 0)[1]):
        yield child_id
        call_c_library("ptrace", PTRACE_SYSCALL, child_id, None, None)
    assert status == 0


def copy_descriptor(process_id: int, number: int) -> None:
    """Replaces the descriptor `number` with that of the process `process_id`."""
    with open(os.pidfd_open(process_id), "rb", buffering=0) as process:
        copy = call_c_library("syscall", SYS_PIDFD_GETFD, process.fileno(), number, 0)
    os.dup2(copy, number)
    os.close(copy)


def read_beside_child(path: str, is_inherited: bool) -> list[int]:
    """Reads to the end at each step of a child's read. Returns all offsets that it then sees."""
    descriptor = os.open(path, os.O_RDONLY)
    buffer = ctypes.create_string_buffer(4096)

    def prepare_child() -> None:
        if not is_inherited:
            os.dup2(os.open(path, os.O_RDONLY), descriptor)
        hash_file(descriptor, len(buffer))

    offsets = set()
    for first_step in range(1000):
        os.lseek(descriptor, 0, os.SEEK_SET)
        for step, child_id in enumerate(trace_child(prepare_child,
                                                    lambda: os.read(descriptor, len(buffer)))):
            if step == 0 and not is_inherited:
                copy_descriptor(child_id, descriptor)
            if step >= first_step:
                call_c_library("syscall", SYS_READ, descriptor, buffer, len(buffer))
                offsets.add(os.lseek(descriptor, 0, os.SEEK_CUR))
        if step < first_step:
            break
    return sorted(offsets)


def kill_writing_child(path: str, record_count: int) -> None:
    """Kills a child as soon as its write has moved the shared offset, and writes a record."""
    descriptor = os.open(path, WRITE_FLAGS)
    offsets = set()
    for child_id in trace_child(lambda: write_records(descriptor, 1, record_count),
                                lambda: write_records(descriptor, 1, record_count)):
        offsets.add(os.lseek(descriptor, 0, os.SEEK_CUR))
        if len(offsets) > 10:
            os.kill(child_id, signal.SIGKILL)
            os.waitpid(child_id, 0)
            break
    write_records(descriptor, 1, 1)
    os.close(descriptor)


def start_appender(path: str, record_count: int, method: str, output_path: str) -> None:
    """Writes records, and passes the open file to APPENDER_SOURCE without the library."""
    def make_command(number: int) -> list[str]:
        return ["/usr/bin/env", "--unset=LD_PRELOAD", sys.executable, "-c", APPENDER_SOURCE,
                str(number), output_path]

    sender, receiver = socket.socketpair()
    if method == "sendmsg":
        child = subprocess.Popen(make_command(receiver.fileno()), pass_fds=[receiver.fileno()])
    original = os.open(path, WRITE_FLAGS)
    os.set_inheritable(descriptor := os.dup(original), True)
    write_records(original, 1, record_count)
    command = make_command(descriptor)
    if method == "sendmsg":
        socket.send_fds(sender, [b"x"], [descriptor])
        child.wait()
    elif method == "vfork":
        subprocess.run(command, pass_fds=[descriptor], check=True)
    elif method == "fork":
        os.spawnv(os.P_WAIT, command[0], command)
    elif method == "posix_spawn":
        os.waitpid(os.posix_spawn(command[0], command, os.environ), 0)
    elif method == "system":
        os.system(shlex.join(command))
    else:
        call_c_library("execl", command[0].encode(), *(word.encode() for word in command), None)


def read_with_threads(path: str) -> list[int]:
    descriptor = os.open(path, os.O_RDONLY)
    hash_file(descriptor, 2**20)
    with ThreadPoolExecutor() as executor:
        return sorted(sum(executor.map(read_records, 4 * [descriptor]), []))


def write_with_threads(path: str, record_count: int) -> None:
    """Writes `record_count` records with each value from 0 to 4."""
    descriptor = os.open(path, WRITE_FLAGS)
    write_records(descriptor, 0, record_count)
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda value: write_records(descriptor, value, record_count),
                          range(1, 5)))
    os.close(descriptor)


if __name__ == "__main__":
    serve_calls(read_beside_child, kill_writing_child, start_appender, read_with_threads,
                write_with_threads)
