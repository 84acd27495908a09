"""After the LUNs have left a server without storage, a scrub pass reports intact files (S2, S10,
FO1).

The scrubber keeps its route to the old owner, which answers as a standby with read errors.
"""

import os
import time

from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster
from case_storage_loss import enable_storage_loss, get_owners
from harness import wait_until


def run_case():
    """--control kills block-0 instead."""
    with start_cluster(mounts=1, size="1G", paths=2) as cluster:
        cluster.set_timers(failback_delay="1s")
        flag_path = enable_storage_loss(cluster, "block-0")
        for index in range(64):
            (cluster.get_mount_path(0) / f"frame-{index}").write_bytes(os.urandom(MIB))
        cluster.run_command("scrub", "run", "--wait")

        if IS_CONTROL:
            cluster.kill("block-0")
        else:
            flag_path.touch()
        wait_until(lambda: set(get_owners(cluster).values()) == {"block-1"}, "the LUNs moved")
        time.sleep(10)
        result = cluster.run_command("scrub", "run", "--wait", check=False)
        findings = cluster.run_command("scrub", "findings", check=False).stdout.splitlines()
        print(f"exit_code={result.returncode} {result.stdout.splitlines()[-1:]}", *findings[:2],
              sep="\n")
        assert_correct(result.returncode == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
