"""Usage: data_workload.py STATE_DIRECTORY TEST_DIRECTORY NODE THINK_SECONDS [--final]

Writes and reads the files of ring_file.py in TEST_DIRECTORY until SIGTERM, and records each call.
With --final, reads each file and snapshot once instead.

STATE_DIRECTORY is on a local file system. Each file in its `slots` names one current file and the
length of its stream. A writer locks a slot, and continues that stream from open to close, which is
a session. A session that fails or is killed retires its file, which stays for the final reads.
Each file in `snapshots` has the name of a snapshot, and lists file ids.
"""

import ctypes
import errno
import fcntl
import json
import mmap
import os
import random
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

from c_library import LIBC
from data_record import Event, EventLog
from ring_file import WORD_SIZE, Run, decode_words, encode_words, get_word_count

MAX_LAP_COUNT = 12
# Each page of a contended file can wait for a lease, and a recorded call has one timeout.
MAX_PAGED_WORD_COUNT = 32_768
MS_SYNC = 4
ERROR_DELAY_SECONDS = 0.1


def read_slot(path: Path) -> Any:
    return json.loads(path.read_text())


def replace_json_file(path: Path, value: Any) -> None:
    temporary_path = path.parent.with_name(f"{path.parent.name}-{path.name}.tmp")
    temporary_path.write_text(json.dumps(value))
    temporary_path.rename(path)


class OpenFile:
    """The kernel copies to and from its mapping, so a failed fault gives EFAULT, not SIGBUS."""

    def __init__(self, path: Path, file_id: int, flags: int) -> None:
        self.path, self.file_id, self.flags = path, file_id, flags
        self.open_time = time.monotonic()
        self._size = get_word_count(file_id) * WORD_SIZE
        self._known_size = 0
        self._descriptor: int | None = None
        self._address: int | None = None

    def get_descriptor(self) -> int:
        if self._descriptor is None:
            self._descriptor = os.open(self.path, self.flags)
        return self._descriptor

    def _get_view(self, offset: int, length: int) -> Any:
        if self._address is None:
            protection = mmap.PROT_READ | (mmap.PROT_WRITE if self.flags & os.O_RDWR else 0)
            address = LIBC.mmap(None, self._size, protection, mmap.MAP_SHARED,
                                self.get_descriptor(), 0)
            if address == ctypes.c_void_p(-1).value:
                raise OSError(ctypes.get_errno(), "mmap failed")
            self._address = address
        return (ctypes.c_char * length).from_address(self._address + offset)

    def _read_part(self, method: str, offset: int, length: int) -> bytes:
        descriptor = self.get_descriptor()
        if method == "pread":
            return os.pread(descriptor, length, offset)
        if method == "read":
            os.lseek(descriptor, offset, os.SEEK_SET)
            return os.read(descriptor, length)
        if offset + length > self._known_size:
            self._known_size = os.fstat(descriptor).st_size
        length = min(length, self._known_size - offset)
        if length <= 0:
            return b""
        with open(os.memfd_create("copy"), "r+b", buffering=0) as copy:
            count = (copy.write(self._get_view(offset, length)) if method == "mapping"
                     else os.sendfile(copy.fileno(), descriptor, offset, length))
            return os.pread(copy.fileno(), count, 0)

    def read_words(self, method: str, index: int, count: int) -> list[Run]:
        data = b""
        while len(data) < count * WORD_SIZE and (part := self._read_part(
                method, index * WORD_SIZE + len(data), count * WORD_SIZE - len(data))):
            data += part
        return decode_words(self.file_id, index, count, data)

    def _write_part(self, method: str, offset: int, data: bytes) -> int:
        descriptor = self.get_descriptor()
        if method == "write":
            if os.lseek(descriptor, 0, os.SEEK_CUR) % self._size == 0:
                os.lseek(descriptor, offset, os.SEEK_SET)
            return os.write(descriptor, data)
        if method == "pwrite":
            return os.pwrite(descriptor, data, offset)
        with open(os.memfd_create("copy"), "r+b", buffering=0) as copy:
            copy.write(data)
            return os.preadv(copy.fileno(), [self._get_view(offset, len(data))], 0)

    def write_words(self, method: str, position: int, count: int) -> None:
        offset = position * WORD_SIZE % self._size
        data = encode_words(self.file_id, position, count)
        if self._write_part(method, offset, data) != len(data):
            raise OSError(errno.EIO, "the write was short")

    def sync_data(self) -> None:
        if self._address is None:
            os.fsync(self.get_descriptor())
        elif LIBC.msync(self._address, self._size, MS_SYNC) != 0:
            raise OSError(ctypes.get_errno(), "msync failed")

    def close_descriptor(self) -> None:
        if self._address is not None:
            LIBC.munmap(self._address, self._size)
        if self._descriptor is not None:
            os.close(self._descriptor)


class Client:
    """One thread."""

    def __init__(self, state_directory: Path, test_directory: Path, node: str,
                 think_seconds: float) -> None:
        self._state_directory = state_directory
        self._test_directory = test_directory
        self._think_seconds = think_seconds
        self._slot_paths = sorted((state_directory / "slots").iterdir())
        self._log = EventLog(state_directory / "records", node=node,
                             has_library="libarenafs_preload" in os.environ.get("LD_PRELOAD", ""))
        self._random = random.Random()
        self._open_files: list[OpenFile] = []

    def _choose_count(self, limit: int) -> int:
        return self._random.randint(1, min(limit, self._random.choice([60, 600, 9000, limit])))

    def run_session(self) -> None:
        # The last slots rarely change, so that the mounts cache their files.
        slot_path = self._slot_paths[int(len(self._slot_paths) * self._random.random() ** 3)]
        with open(self._state_directory / f"{slot_path.name}.lock", "w") as lock:
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                return
            slot = read_slot(slot_path)
            file_id, position = slot["file"], slot["position"]
            is_complete = position >= MAX_LAP_COUNT * get_word_count(file_id)
            if is_complete:
                self._log.record_call("unlink", (self._test_directory / str(file_id)).unlink,
                                      file=file_id)
            if is_complete or slot["is_open"]:
                file_id, position = file_id + len(self._slot_paths), 0
            replace_json_file(slot_path, {"file": file_id, "position": position, "is_open": True})
            if position := self._write_file(file_id, position):
                replace_json_file(slot_path,
                                  {"file": file_id, "position": position, "is_open": False})
            else:
                time.sleep(ERROR_DELAY_SECONDS)
        time.sleep(self._random.uniform(0, 20 * self._think_seconds))

    def _write_file(self, file_id: int, position: int) -> int:
        """Returns the new length of the stream, or zero after an error."""
        word_count = get_word_count(file_id)
        method, flags = self._random.choice(
            2 * [("write", os.O_WRONLY), ("pwrite", os.O_WRONLY)] + [("write", os.O_RDWR)]
            + 2 * [("mapping", os.O_RDWR)] * (position >= word_count))
        file = OpenFile(self._test_directory / str(file_id), file_id, flags | os.O_CREAT)
        fields = {"file": file_id, "open_time": file.open_time}
        end_position = position + self._random.choice([word_count // 4, word_count, 2 * word_count])
        max_count = self._random.choice([word_count, word_count // 30, word_count // 100])
        if method == "mapping":
            max_count = min(max_count, MAX_PAGED_WORD_COUNT)
        is_ok = True
        while is_ok and position < end_position:
            count = self._random.randint(1, min(max_count, word_count - position % word_count))
            is_ok = "error" not in self._log.record_call(
                "write", lambda: file.write_words(method, position, count), method=method,
                position=position, count=count, **fields)
            position += count
            if is_ok and self._random.random() < 0.01:
                is_ok = "error" not in self._log.record_call("commit", file.sync_data,
                                                             position=position, **fields)
            # Lets the faults and the readers find accepted data that is not committed.
            if self._random.random() < 0.02:
                time.sleep(self._random.choice([0.01, 0.05, 0.3]))
        event = self._log.record_call("commit", file.close_descriptor,
                                      position=position if is_ok else 0, **fields)
        return position if is_ok and "error" not in event else 0

    def _record_read(self, file: OpenFile, index: int, count: int, **fields: Any) -> Event:
        may_use_pages = count <= MAX_PAGED_WORD_COUNT or bool(fields["snapshot"])
        method = self._random.choice(2 * ["pread", "read"]
                                     + ["mapping", "sendfile"] * may_use_pages)
        return self._log.record_call("read", lambda: file.read_words(method, index, count),
                                     method=method, file=file.file_id, open_time=file.open_time,
                                     **fields)

    def _read_whole_file(self, file_id: int, snapshot: str | None, **fields: Any) -> None:
        directory = self._test_directory / (f".snapshots/{snapshot}" if snapshot else "")
        file = OpenFile(directory / str(file_id), file_id, os.O_RDONLY)
        self._record_read(file, 0, get_word_count(file_id), snapshot=snapshot, **fields)
        with suppress(OSError):
            file.close_descriptor()

    def run_read(self) -> None:
        time.sleep(self._random.uniform(0, 2 * self._think_seconds))
        choice = self._random.random()
        if choice < 0.1:
            with suppress(IndexError, FileNotFoundError):
                path = self._random.choice(list((self._state_directory / "snapshots").iterdir()))
                self._read_whole_file(self._random.choice(json.loads(path.read_text())), path.name)
            return
        file_id = read_slot(self._random.choice(self._slot_paths))["file"]
        if choice < 0.2:
            self._read_whole_file(file_id, None)
            return
        if choice < 0.22 or not self._open_files:
            self._open_files.append(
                OpenFile(self._test_directory / str(file_id), file_id, os.O_RDONLY))
        file = self._random.choice(self._open_files)
        count = self._choose_count(get_word_count(file.file_id))
        index = self._random.randint(0, get_word_count(file.file_id) - count)
        has_failed = "error" in self._record_read(file, index, count, snapshot=None)
        if has_failed or len(self._open_files) > 2:
            self._open_files.remove(file)
            with suppress(OSError):
                file.close_descriptor()

    def run_final_reads(self) -> None:
        for path in self._slot_paths:
            for file_id in range(read_slot(path)["file"], -1, -len(self._slot_paths)):
                self._read_whole_file(file_id, None, is_final=True)
        for path in (self._state_directory / "snapshots").iterdir():
            for file_id in json.loads(path.read_text()):
                self._read_whole_file(file_id, path.name, is_final=True)


def main() -> None:
    state_directory, test_directory, node, think_seconds, *flags = sys.argv[1:]

    def create_client() -> Client:
        return Client(Path(state_directory), Path(test_directory), node, float(think_seconds))

    if flags:
        create_client().run_final_reads()
        return
    is_stopped = threading.Event()

    def repeat_step(step: Any) -> None:
        client = create_client()
        while not is_stopped.is_set():
            step(client)

    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    with ThreadPoolExecutor() as executor:
        results = executor.map(repeat_step, [Client.run_session, Client.run_read])
        signal.sigwait([signal.SIGTERM])
        is_stopped.set()
    list(results)


if __name__ == "__main__":
    main()
