"""A mount dies with an accepted write. Another mount renames the incomplete file over a good one,
before or after the fence (J8).

--control commits the write first.
"""

import os

from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_cluster
from file_agent import FileAgent
from scenarios.dropped_overwrites import can_replace_frame
from tcp_proxy import HOLD


def run_case() -> None:
    with start_cluster(mounts=2, size="256M") as cluster:
        network = cluster.insert_proxies([0])
        root, other_root = cluster.get_mount_paths()
        job = FileAgent(cluster)
        descriptors = [job.create_file(root / name, "synced", KIB)
                       for name in ("early", "late", "synced")]
        if not IS_CONTROL:
            network.array.set_policy(HOLD)
        for descriptor in descriptors[:2]:
            job.run_call("write_data", descriptor, "dropped", KIB)
            if IS_CONTROL:
                job.run_call("close", descriptor)
        cluster.kill("mount-0")
        results = [can_replace_frame(other_root / name) for name in ("early", "late")]
        print(f"{results=}")
        assert_correct(results == [IS_CONTROL] * 2)
        assert_correct(can_replace_frame(other_root / "synced"))
        if not IS_CONTROL:
            accepted_path = (other_root / "late").rename(other_root / "accepted")
            os.truncate(accepted_path, KIB)
            assert_correct(can_replace_frame(accepted_path))


if __name__ == "__main__":
    run_and_exit(run_case)
