"""Two mounts drop different ranges of a file, and only the second one's writer gets the error. Its
retry then lets the file replace a good one, although the first range is still missing (P1).

--control drops only the first range.
"""

from case_setup import assert_correct, run_and_exit, start_cluster
from scenarios.dropped_overwrites import can_replace_frame, drop_part, write_part
from scenarios.later_writes import PART_SIZE


def run_case() -> None:
    with start_cluster(mounts=2, size="256M") as cluster:
        networks = [cluster.insert_proxies([index]) for index in range(2)]
        paths = [mount / "file" for mount in cluster.get_mount_paths()]
        paths[0].write_bytes(bytes(2 * PART_SIZE))
        drop_part(cluster, networks[0], mount_index=0, part_index=0, is_dropped=True)
        drop_part(cluster, networks[1], mount_index=1, part_index=1, is_synced=True)
        write_part(paths[1], 1)
        assert_correct(not any(map(can_replace_frame, paths)))
        write_part(paths[1], 0)
        assert_correct(can_replace_frame(paths[0]))


if __name__ == "__main__":
    run_and_exit(run_case)
