"""One command erases all slices that separate tiny writes have left under an overwrite."""

import os

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

MAX_ERASED_SLICE_COUNT = 32768
SLICE_COUNT = 1000 if IS_CONTROL else 2 * MAX_ERASED_SLICE_COUNT + 1000


def run_case():
    with start_cluster(mounts=2, size="256M") as cluster:
        path_a, path_b = (mount / "file" for mount in cluster.get_mount_paths())
        with open(path_a, "wb", buffering=0) as file:
            # Compaction does not merge slices that holes separate.
            for index in range(SLICE_COUNT):
                os.pwrite(file.fileno(), b"x", 2 * index)
        data = os.urandom(3 * SLICE_COUNT)
        with open(os.open(path_a, os.O_WRONLY), "wb") as file:
            file.write(data)
        assert path_b.read_bytes() == data
        cluster.run_command("fsck")
        counters = cluster.get_server(cluster.get_leader())["counters"]
        command_count = counters.get("metadata.commit_step_applied", 1)
    print(f"{command_count} commands erased {SLICE_COUNT} slices")
    assert_correct(SLICE_COUNT <= command_count * MAX_ERASED_SLICE_COUNT)


if __name__ == "__main__":
    run_and_exit(run_case)
