"""After a fence, page loads of a file that was truncated before it wait and give EIO (R5, R20).

`ftruncate` through an `O_RDWR` descriptor takes the exclusive page lease. No page has been loaded,
so nothing watches the membership lease, and the fence recalls nothing. Each later load waits for a
lease of the new generation, which is never requested while the file stays open on that mount.
"""

import os
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


def run_case():
    """--control leaves the truncation out."""
    with start_cluster(mounts=1, size="1G") as cluster:
        cluster.set_timers(operation_timeout="10s")
        path, data = cluster.get_mount_path(0) / "frame", os.urandom(8192)
        path.write_bytes(data if IS_CONTROL else data * 2)
        with open(path, "rb") as reader, open(os.memfd_create("copy"), "r+b", 0) as copy:
            writer = os.open(path, os.O_RDWR)
            if not IS_CONTROL:
                os.ftruncate(writer, len(data))
            cluster.run_command("fence", "mount-0")
            cluster.wait_until_writable(0)
            try:
                os.close(writer)
            except OSError as error:
                print(f"close: {error.strerror}")
            time.sleep(1)

            start_time = time.monotonic()
            try:
                with open(path, "rb") as new_reader:
                    length = os.sendfile(copy.fileno(), new_reader.fileno(), 0, len(data))
                result = os.pread(copy.fileno(), length, 0)
            except OSError as error:
                result = error.strerror
            duration = time.monotonic() - start_time
            print(f"sendfile: {'intact' if result == data else result} after {duration:.1f} s")
            assert reader.read() == data
        assert_correct(result == data)


if __name__ == "__main__":
    run_and_exit(run_case)
