"""A read returns the old bytes through a handle whose accepted write was dropped.

A mapping of another handle has loaded the page. sendfile may use that page without a request,
but the handle's next read, fsync and close must fail. The control has no mapping.
"""

import mmap
import os

from case_calls import try_call, write_file
from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_cluster

FILE_SIZE = 512 * KIB


def run_case() -> None:
    with start_cluster(mounts=1, size="16M") as cluster:
        path = cluster.get_mount_path(0) / "work"
        write_file(path, b"o" * FILE_SIZE)
        volume = os.statvfs(path)
        write_file(path.with_name("filler"), bytes(volume.f_bavail * volume.f_frsize - 128 * KIB))
        writer = os.open(path, os.O_RDWR)
        assert os.pwrite(writer, b"n" * FILE_SIZE, 0) == FILE_SIZE
        with open(path, "rb") as reader, open(os.devnull, "wb") as target:
            assert try_call(os.fsync, reader.fileno()) != "ok"
            if not IS_CONTROL:
                with mmap.mmap(reader.fileno(), FILE_SIZE, access=mmap.ACCESS_READ) as mapping:
                    assert mapping[-1:] == b"o"
            result = try_call(os.sendfile, target.fileno(), writer, FILE_SIZE - 1, 1)
        results = [try_call(os.pread, writer, 1, FILE_SIZE - 1), try_call(os.fsync, writer),
                   try_call(os.close, writer)]
    print(f"{result=} {results=}")
    assert_correct("ok" not in results)
    assert_correct(not IS_CONTROL or result != "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
