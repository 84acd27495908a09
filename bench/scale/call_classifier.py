"""Names the system call in which a benchmark's thread waits, and the kind of its file. x86-64."""

import os
from contextlib import suppress
from pathlib import Path

# By the first argument: a descriptor, a path, or a directory's descriptor before a path.
DESCRIPTOR_CALLS = {0: "read", 17: "read", 19: "read", 1: "write", 18: "write", 20: "write",
                    3: "close", 5: "stat", 8: "lseek", 16: "ioctl", 74: "fsync", 75: "fsync",
                    193: "getxattr", 217: "readdir"}
PATH_CALLS = {4: "stat", 6: "stat", 82: "rename", 83: "mkdir", 84: "unlink", 87: "unlink",
              88: "symlink", 89: "readlink", 92: "chown", 191: "getxattr", 192: "getxattr"}
RELATIVE_PATH_CALLS = {257: "open", 258: "mkdir", 262: "stat", 332: "stat", 263: "unlink",
                       264: "rename", 316: "rename", 267: "readlink"}
CALL_NAMES = DESCRIPTOR_CALLS | PATH_CALLS | RELATIVE_PATH_CALLS
# Sleeps, polls, and waits for other threads and processes.
IDLE_CALLS = {7, 35, 56, 58, 61, 202, 230, 247, 271, 435}
# The first text that a path contains gives its kind.
FILE_KINDS = {"plate": "plate", "texture": "texture", ".exr": "frame", ".log": "frame",
              "/frames": "frame", "renders": "frame", "streams": "stream",
              "hot-directory": "hot", "software": "software", "packages": "software"}


def read_call_path(process: Path, number: int, arguments: list[int]) -> str:
    path = ""
    with suppress(OSError):
        if number in CALL_NAMES and number not in PATH_CALLS:
            path = os.readlink(process / "fd" / str(arguments[0]))
    with suppress(OSError, OverflowError):
        if number in CALL_NAMES and number not in DESCRIPTOR_CALLS:
            with open(process / "mem", "rb", buffering=0) as memory:
                data = os.pread(memory.fileno(), 256, arguments[number in RELATIVE_PATH_CALLS])
            path += data.partition(b"\0")[0].decode(errors="replace")
    return path


def classify_call(thread: Path) -> str | None:
    """`thread` is a directory of /proc/PID/task. Returns None if it waits for no file."""
    fields = (thread / "syscall").read_text().split()
    if fields[0] in ("running", "-1"):
        return "running"
    number, arguments = int(fields[0]), [int(field, 16) for field in fields[1:4]]
    path = read_call_path(thread.parent.parent, number, arguments)
    if number in IDLE_CALLS or path.startswith("pipe:"):
        return None
    name = CALL_NAMES.get(number, f"call{number}")
    if name == "open" and arguments[2] & os.O_CREAT:
        name = "create"
    return f"{name}:{next((kind for text, kind in FILE_KINDS.items() if text in path), 'other')}"
