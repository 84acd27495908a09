"""A host that lost its power cannot be started: its power is cut again within 2 s, although it was
attested off and docs/fencing.md says "start that server" (FO4, FO7).

LunPath::fence_writer() repeats the failed fence every 2 s for ever. The first action=status that
reports "on" leads to action=off, long before the boot reaches the block server. --control lets the
agent find the host on at the failure, which was the result of any failure before.
"""

import time

from case_agent_hosts import attest_first_host, start_agent_cluster
from case_setup import IS_CONTROL, assert_correct, run_and_exit
from harness import wait_until

BOOT_SECONDS = 10


def run_case():
    with start_agent_cluster() as cluster:
        off_path = cluster.directory / "agent.off"
        if not IS_CONTROL:
            off_path.touch()
        cluster.kill("block-0")
        wait_until(lambda: {lun["server"] for lun in cluster.get_status()["luns"]} == {"block-1"},
                   "the LUNs have moved")
        attest_first_host(cluster)
        cluster.run_command("fence", "mount-0")
        time.sleep(3)

        off_path.unlink()
        start_time = time.monotonic()
        while not off_path.exists() and time.monotonic() - start_time < BOOT_SECONDS:
            time.sleep(0.1)
        print(f"is_off={off_path.exists()} {time.monotonic() - start_time:.1f} s after power-on")
        assert_correct(not off_path.exists())


if __name__ == "__main__":
    run_and_exit(run_case)
