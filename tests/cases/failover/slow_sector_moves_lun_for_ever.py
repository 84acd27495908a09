"""A sector that takes 13 s to fail moves its LUN back and forth, and gets no finding (P4, S2).

The scrubber's read counts as a stalled path after 10 s. Each move disconnects the scrubber, which
repeats the read on the new owner. docs/scrubbing.md allows a sector 60 s to fail.
"""

import os
import time

from case_disk_faults import count_moves, enable_disk_faults, set_disk_fault
from case_setup import ARENAFS, IS_CONTROL, KIB, assert_correct, run_and_exit, start_cluster

FAILURE_SECONDS = int(os.environ.get("FAILURE_SECONDS", 13))
TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 4 * FAILURE_SECONDS))


def run_case():
    """--control stops the standby, so that the LUN cannot move."""
    with start_cluster(mounts=1, size="128M", paths=2) as cluster:
        cluster.set_timers(failback_delay="1s")
        enable_disk_faults(cluster)
        names, data = cluster.get_names("block-"), os.urandom(32 * KIB)
        (cluster.get_mount_path(0) / "frame").write_bytes(data)
        cluster.run_command("scrub", "run", "--wait")
        lun_path, offset = next((path, offset) for path in cluster.get_lun_paths()
                                if (offset := path.read_bytes().find(data[:64])) >= 0)
        if IS_CONTROL:
            cluster.kill("block-1", signal_number=15)
            time.sleep(3)
        move_count = count_moves(cluster)

        set_disk_fault(cluster, names, "sector", offset + 8 * KIB, FAILURE_SECONDS * 1000,
                       lun_path.name)
        cluster.start_child(ARENAFS, "scrub", "run", "--config", cluster.config_path)
        start_time, findings = time.monotonic(), ""
        while "read_error" not in findings and time.monotonic() < start_time + TIMEOUT_SECONDS:
            time.sleep(1)
            findings = cluster.run_command("scrub", "findings", check=False).stdout
        print(f"seconds={time.monotonic() - start_time:.0f} "
              f"move_count={count_moves(cluster) - move_count} findings={findings}")
        set_disk_fault(cluster, names, "none")
        assert_correct("read_error" in findings)


if __name__ == "__main__":
    run_and_exit(run_case)
