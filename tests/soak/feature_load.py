"""Usage: feature_load.py DIRECTORY_ON_ONE_MOUNT DIRECTORY_ON_ANOTHER_MOUNT

Checks, until SIGTERM, the features that the history recorder does not use. Each check repeats on
its own thread, in the subdirectory with its name. The subdirectory check_quota needs a quota of
QUOTA_BYTE_LIMIT and QUOTA_INODE_LIMIT. EIO abandons an iteration. Every other error and every
wrong result is a violation. Prints a JSON report, and exits with 1 after a violation.
"""

import ctypes
import errno
import fcntl
import json
import os
import random
import shutil
import signal
import stat
import sys
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager, suppress
from pathlib import Path

LIBC = ctypes.CDLL(None)
UNPRIVILEGED_USER_ID = 65534
KIB = 1 << 10
MIB = 1 << 20
QUOTA_BYTE_LIMIT = MIB
QUOTA_INODE_LIMIT = 5
APPEND_COUNT = 8
POLL_INTERVAL_SECONDS = 0.002
MAX_IDLE_SECONDS = 1.0
# Exceeds the delays before an unlinked inode is reclaimed and before a file is compacted.
BACKGROUND_WORK_SECONDS = 0.7


def fails_with(error_number, function, *arguments):
    """Returns whether the call fails with `error_number`. Raises every other error."""
    try:
        function(*arguments)
    except OSError as error:
        if error.errno != error_number:
            raise
        return True
    return False


def assert_contents(path, expected_data):
    data = path.read_bytes()
    assert data == expected_data, f"{path}: size={len(data)} expected_size={len(expected_data)}"


@contextmanager
def require_generation(directory):
    """Replaces an exception with EIO if the mount of `directory` was fenced meanwhile."""
    with open(directory / "generation", "wb", buffering=0) as file:
        try:
            yield
        finally:
            file.write(b"x")
            os.fsync(file.fileno())


def check_quota(local, remote, generator):
    """A single writer gets EDQUOT exactly at each limit, and keeps what was accepted."""
    block = generator.randbytes(64 * KIB)
    block_count = QUOTA_BYTE_LIMIT // len(block)
    with open(local / "data", "wb", buffering=0) as file:
        for _ in range(block_count):
            file.write(block)
        assert fails_with(errno.EDQUOT, file.write, block)
        assert fails_with(errno.EDQUOT, file.close)
    assert_contents(remote / "data", block * block_count)
    for index in range(QUOTA_INODE_LIMIT - 1):
        (remote / str(index)).touch()
    assert fails_with(errno.EDQUOT, (local / "surplus").touch)


def check_locks(local, remote, generator):
    """A lock excludes another mount unless its holder is fenced, and its release commits."""
    set_lock = generator.choice([fcntl.flock, fcntl.lockf])
    data = generator.randbytes(KIB)
    with (require_generation(local), open(local / "data", "wb", buffering=0) as holder,
          open(remote / "data", "r+b", buffering=0) as contender):
        set_lock(holder, fcntl.LOCK_EX)
        time.sleep(generator.uniform(0, MAX_IDLE_SECONDS))
        holder.write(data)
        assert fails_with(errno.EAGAIN, set_lock, contender, fcntl.LOCK_EX | fcntl.LOCK_NB)
        set_lock(holder, fcntl.LOCK_UN)
        set_lock(contender, fcntl.LOCK_EX | fcntl.LOCK_NB)
        assert contender.read(2 * KIB) == data


def check_unlinked_file(local, remote, generator):
    """An unlinked file stays readable unless the mount that has it open is fenced."""
    data = generator.randbytes(200 * KIB)
    (local / "data").write_bytes(data)
    with require_generation(remote), open(remote / "data", "rb", buffering=0) as file:
        (local / "data").unlink()
        time.sleep(BACKGROUND_WORK_SECONDS)
        assert file.read() == data


def check_extended_attributes(local, remote, generator):
    """The large values also make the replicas take snapshots."""
    (local / "data").touch()
    for _ in range(8):
        value = generator.randbytes(60 * KIB)
        os.setxattr(local / "data", "user.value", value)
        assert os.getxattr(remote / "data", "user.value") == value


def check_fragmented_file(local, remote, generator):
    """Overwrites, truncation, shared extents and compaction preserve the contents."""
    data = bytearray(generator.randbytes(2 * MIB))
    (local / "data").write_bytes(data)
    for directory in (remote, local):
        with open(directory / "data", "r+b", buffering=0) as file:
            for _ in range(40):
                piece = generator.randbytes(generator.randint(1, 32 * KIB))
                offset = generator.randrange(len(data))
                assert os.pwrite(file.fileno(), piece, offset) == len(piece)
                data[offset:offset + len(piece)] = piece
            del data[generator.randint(len(data) // 2, len(data)):]
            file.truncate(len(data))
        time.sleep(generator.uniform(0, BACKGROUND_WORK_SECONDS))
    with open(remote / "data", "rb") as source, open(remote / "copy", "wb") as target:
        copied_size = os.copy_file_range(source.fileno(), target.fileno(), len(data))
    assert_contents(remote / "data", data)
    (local / "data").unlink()
    time.sleep(BACKGROUND_WORK_SECONDS)
    assert copied_size > 0
    assert_contents(local / "copy", data[:copied_size])


def append_records(path, record):
    with open(path, "ab", buffering=0) as file:
        for _ in range(APPEND_COUNT):
            assert file.write(record) == len(record)
            os.fsync(file.fileno())


def read_with_sendfile(descriptor, size, offset):
    """Reads through the page cache, which pread can bypass."""
    with open(os.memfd_create("copy"), "rb") as copy:
        return os.pread(copy.fileno(), os.sendfile(copy.fileno(), descriptor, offset, size), 0)


def check_appends(local, remote, generator):
    """Each append of two mounts lands once and whole, and a concurrent reader sees prefixes."""
    size = generator.randint(100, 9000)
    records = {directory / "data": generator.randbytes(size) for directory in (local, remote)}
    read_range = generator.choice([os.pread, read_with_sendfile])
    observed_contents = set()
    (remote / "data").touch()
    with open(local / "data", "rb") as file, ThreadPoolExecutor() as executor:
        futures = [executor.submit(append_records, *item) for item in records.items()]
        while wait(futures, timeout=POLL_INTERVAL_SECONDS).not_done:
            observed_contents.add(read_range(file.fileno(), MIB, 0))
    for future in futures:
        future.result()
    data = (remote / "data").read_bytes()
    assert sorted(data[offset:offset + size] for offset in range(0, len(data), size)) == sorted(
        APPEND_COUNT * list(records.values()))
    assert all(map(data.startswith, observed_contents)), f"{read_range.__name__} saw wrong bytes"


def stat_without_privileges(path):
    """Unlike seteuid, setfsuid affects only the calling thread."""
    previous_user_id = LIBC.setfsuid(UNPRIVILEGED_USER_ID)
    try:
        return os.stat(path)
    finally:
        LIBC.setfsuid(previous_user_id)


@contextmanager
def repeat_in_background(*functions):
    is_stopped = threading.Event()

    def repeat_call(function):
        while not is_stopped.wait(POLL_INTERVAL_SECONDS):
            with suppress(OSError):
                function()

    with ThreadPoolExecutor(len(functions)) as executor:
        executor.map(repeat_call, functions)
        try:
            yield
        finally:
            is_stopped.set()


def create_and_remove_file(path):
    path.touch()
    path.unlink()


def check_cached_path(local, remote, generator):
    """A path that the kernel has cached shows each change of a directory in the next call."""
    relative_path = Path("a/b/c/data")
    path = local / relative_path
    (remote / relative_path.parent).mkdir(parents=True)
    (remote / relative_path).touch()
    directory = remote / generator.choice(relative_path.parents[:-1])
    # A directory that changes often is cached differently.
    third_call = generator.choice([path.stat, lambda: create_and_remove_file(directory / "other")])
    with repeat_in_background(path.stat, lambda: stat_without_privileges(path), third_call):
        time.sleep(generator.uniform(0, BACKGROUND_WORK_SECONDS))
        if generator.random() < 0.5:
            directory.chmod(0o600)
            assert fails_with(errno.EACCES, stat_without_privileges, path)
            directory.chmod(0o755)
        else:
            directory.rename(remote / "moved")
            assert fails_with(errno.ENOENT, path.stat)
            (remote / "moved").rename(directory)
        stat_without_privileges(path)


def check_large_file(local, remote, generator):
    """A file of several extents is whole after a close without fsync."""
    data = generator.randbytes(MIB + 1) * generator.randint(1, 40)
    (local / "data").write_bytes(data)
    time.sleep(generator.uniform(0, 4 * MAX_IDLE_SECONDS))
    assert_contents(remote / "data", data)


def read_with_pread(descriptor):
    """The preload library serves only pread. After a short count, the next call gives the error."""
    data = b""
    while piece := os.pread(descriptor, 100 * KIB, len(data)):
        data += piece
    return data


def check_cached_data(local, remote, generator):
    """A descriptor whose data is cached shows each closed write of another mount."""
    data = bytearray(generator.randbytes(generator.randint(1, MIB)))
    (remote / "data").write_bytes(data)
    with open(local / "data", "rb", buffering=0) as reader:
        for _ in range(4):
            for _ in range(3):
                assert read_with_pread(reader.fileno()) == data
            time.sleep(generator.uniform(0, MAX_IDLE_SECONDS))
            piece = generator.randbytes(generator.randint(1, 100 * KIB))
            offset = generator.randint(0, len(data))
            with open(remote / "data", "r+b", buffering=0) as writer:
                assert os.pwrite(writer.fileno(), piece, offset) == len(piece)
            data[offset:offset + len(piece)] = piece
        assert read_with_pread(reader.fileno()) == data


CHECKS = (check_quota, check_locks, check_unlinked_file, check_extended_attributes,
          check_fragmented_file, check_appends, check_cached_path, check_large_file,
          check_cached_data)


def remove_entries(directory):
    for path in directory.iterdir():
        if stat.S_ISDIR(path.lstat().st_mode):
            shutil.rmtree(path)
        else:
            path.unlink()


def clear_directory(directories):
    # After a successful mutation, no failed one of the same mount can take effect.
    for directory in directories:
        directory.mkdir(exist_ok=True)
        os.utime(directory)
    remove_entries(directories[0])


def repeat_check(check, parent_directories, is_stopped):
    generator = random.Random()
    directories = [parent / check.__name__ for parent in parent_directories]
    report = {"passed_count": 0, "abandoned_count": 0, "violations": []}
    while not is_stopped.wait(generator.uniform(0, MAX_IDLE_SECONDS)):
        generator.shuffle(directories)
        try:
            is_abandoned = (fails_with(errno.EIO, clear_directory, directories)
                            or fails_with(errno.EIO, check, *directories, generator))
            report["abandoned_count" if is_abandoned else "passed_count"] += 1
        except (AssertionError, OSError):
            report["violations"].append(
                f"time_ns={time.monotonic_ns()} local={directories[0]} {traceback.format_exc()}")
            print(report["violations"][-1], file=sys.stderr, flush=True)
    return report


def run_checks(checks, parent_directories):
    is_stopped = threading.Event()
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    with ThreadPoolExecutor(len(checks)) as executor:
        futures = {check.__name__: executor.submit(repeat_check, check, parent_directories,
                                                   is_stopped) for check in checks}
        signal.sigwait([signal.SIGTERM])
        is_stopped.set()
    reports = {name: future.result() for name, future in futures.items()}
    print(json.dumps(reports))
    return any(report["violations"] for report in reports.values())


if __name__ == "__main__":
    sys.exit(run_checks(CHECKS, list(map(Path, sys.argv[1:]))))
