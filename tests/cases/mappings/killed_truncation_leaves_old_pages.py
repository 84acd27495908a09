"""A truncation is killed while the disks of all replicas stall. Its call fails, but the store
applies it. The mount does not drop the file's pages, so after the next extension a mapping on that
mount shows the truncated bytes indefinitely, while read(2) returns zeros (D6, R14).

--control does not kill the truncation.
"""

import contextlib
import mmap
import os
import subprocess
import time

from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_cluster

SIZE = 64 * KIB
STALL_SECONDS = 12


def run_case() -> None:
    with start_cluster(mounts=1, size="256M") as cluster:
        names = cluster.get_names("metadata")
        cluster.enable_disk_stalls(*names)
        path = cluster.get_mount_path(0) / "frame"
        path.write_bytes(b"x" * SIZE)
        with (open(path, "rb", 0) as reader,
              open(os.open(path, os.O_WRONLY), "wb", 0) as writer,
              mmap.mmap(reader.fileno(), SIZE, mmap.MAP_SHARED, mmap.PROT_READ) as mapping):
            assert mapping[:] == b"x" * SIZE
            with cluster.stall_disks(*names, is_call_required=False):
                truncation = subprocess.Popen(["truncate", "--size=0", path])
                time.sleep(1)
                if not IS_CONTROL:
                    truncation.kill()
                with contextlib.suppress(subprocess.TimeoutExpired):
                    truncation.wait(STALL_SECONDS)
            truncation.wait()
            os.pwrite(writer.fileno(), b"y", SIZE - 1)
            os.fsync(writer.fileno())
            time.sleep(3)
            mapped_data, read_data = mapping[:], reader.read()
        print(f"mapping: {mapped_data[:4]!r}, read: {read_data[:4]!r}")
        assert_correct(mapped_data == read_data)


if __name__ == "__main__":
    run_and_exit(run_case)
