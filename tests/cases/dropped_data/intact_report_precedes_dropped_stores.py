"""A mount holds a file's write lease and has dirty mapped pages when it is paused and fenced. After
its return it reports the lease as intact before it reports the dropped stores. Another mount
repeats its refused rename, which then replaces a good frame with the incomplete file (DD4).

--control writes the stores back before the pause.
"""

import sys
import time

from case_setup import (
    IS_CONTROL,
    KIB,
    TRIGGER_NOT_REACHED,
    assert_correct,
    run_and_exit,
    start_cluster,
)
from file_agent import FileAgent, generate_data
from harness import wait_until
from scenarios.dropped_overwrites import can_replace_frame
from scenarios.later_writes import fails_with_eio

FILE_SIZE = 64 * KIB
RETRY_SECONDS = 5


def run_case() -> None:
    with start_cluster(mounts=2, size="256M") as cluster:
        root, other_root = cluster.get_mount_paths()
        source_path, frame_path = other_root / "temporary", other_root / "frame"
        frame_path.write_bytes(b"good frame")
        job = FileAgent(cluster)
        descriptor = job.create_file(root / "temporary", "old", FILE_SIZE)
        job.run_call("map_file", descriptor, FILE_SIZE)
        # Only the first fsync of a handle releases the write lease.
        job.run_call("write_data", descriptor, "trailer", KIB)
        job.run_call("fsync", descriptor)
        job.run_call("write_mapping", descriptor, "new")
        if IS_CONTROL:
            job.run_call("fsync", descriptor)
        with cluster.pause_processes("mount-0"):
            cluster.wait_for_confirmed_fences(["mount-0"])
            if not fails_with_eio(source_path.rename, frame_path):
                print("the write lease was released before the pause")
                sys.exit(TRIGGER_NOT_REACHED)
        deadline = time.monotonic() + RETRY_SECONDS
        while fails_with_eio(source_path.rename, frame_path) and time.monotonic() < deadline:
            pass
        data = frame_path.read_bytes()[:FILE_SIZE]
        print(f"is_replaced={not source_path.exists()} "
              f"has_old_bytes={data == generate_data('old', FILE_SIZE)}")
        assert_correct(data in (b"good frame", generate_data("new", FILE_SIZE)))
        if IS_CONTROL:
            wait_until(lambda: not source_path.exists() or can_replace_frame(source_path),
                       "the complete file replaced the frame")


if __name__ == "__main__":
    run_and_exit(run_case)
