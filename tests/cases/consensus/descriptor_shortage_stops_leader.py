"""A short lack of descriptors while a follower catches up removes the leader from the group until a
restart.
"""

import os
import resource
import signal
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


def list_descriptors(pid):
    return {int(name) for name in os.listdir(f"/proc/{pid}/fd")}


def run_case():
    """--control leaves the descriptor limit unchanged."""
    with start_cluster(mounts=1, size="256M") as cluster:
        cluster.kill("scrubber-0", signal_number=signal.SIGTERM)
        leader = cluster.get_leader()
        follower = next(name for name in cluster.get_names("metadata-") if name != leader)
        pid = cluster.get_pid(leader)
        cluster.kill(follower)
        # Over 64 MiB, so the leader must read the follower's entries from its disk.
        for _ in range(1500):
            os.setxattr(cluster.get_mount_path(0), "user.value", os.urandom(60000))
        time.sleep(1)

        limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
        used = list_descriptors(pid)
        free = [number for number in range(max(used) + 8) if number not in used]
        # Descriptors become available one at a time, so the connections to the follower take
        # the first ones.
        for free_count in range(6):
            if not IS_CONTROL:
                resource.prlimit(pid, resource.RLIMIT_NOFILE, (free[free_count], limits[1]))
            if free_count == 0:
                cluster.start_process(follower)
            time.sleep(1)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)

        result = cluster.run_command("wait-healthy", "--timeout", "15s", check=False)
        print(f"wait-healthy: exit code {result.returncode}", *result.stderr.splitlines()[-1:])
        assert_correct(result.returncode == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
