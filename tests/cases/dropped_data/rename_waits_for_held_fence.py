"""Three mounts go silent together, so their fences are held. A rename of a file that one of them
had written waits for that whole delay and ignores SIGKILL. It keeps the kernel's rename mutex,
so each rename between two directories of the healthy mount waits too. A write waits 6 s.

--control closes the file first.
"""

import os
import time

from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_cluster
from file_agent import FileAgent

# The promised wait is about 6 s, and the fences are held for 60 s more.
MAX_WAIT_SECONDS = 30


def run_case() -> None:
    with start_cluster(mounts=4, size="256M") as cluster:
        root, *_, other_root = cluster.get_mount_paths()
        for name in ("work", "output", "source", "target"):
            (other_root / name).mkdir()
        for name in ("output/frame", "source/unrelated"):
            (other_root / name).write_bytes(b"data")
        job, publisher = FileAgent(cluster), FileAgent(cluster)
        descriptor = job.create_file(root / "work/frame", "first", KIB)
        job.run_call("write_data", descriptor, "second", KIB)
        job.run_call("close" if IS_CONTROL else "fsync", descriptor)
        with cluster.pause_processes("mount-0", "mount-1", "mount-2"):
            publisher.start_call("rename", other_root / "work/frame", other_root / "output/frame")
            time.sleep(2)
            start_time = time.monotonic()
            os.rename(other_root / "source/unrelated", other_root / "target/unrelated")
            wait_seconds = time.monotonic() - start_time
            print(f"{wait_seconds=:.1f} {publisher.wait_for_outcome()}")
        assert_correct(wait_seconds < MAX_WAIT_SECONDS)


if __name__ == "__main__":
    run_and_exit(run_case)
