"""Replicas with different amounts of memory."""

import errno

from case_setup import MIB, assert_correct, start_cluster
from scenarios.full_store import fill_store, restart_replicas

FOLLOWER_MEMORY_LIMIT = 256 * MIB


def run_case(first_smaller_index: int = 1, kills_smaller_leader: bool = False) -> None:
    with start_cluster(mounts=1, size="64M") as cluster:
        restart_replicas(cluster, FOLLOWER_MEMORY_LIMIT, first_smaller_index)
        cluster.run_command("wait-healthy")
        if kills_smaller_leader:
            cluster.run_command("transfer-leadership", "metadata-1")
            # The restart discards the limits that metadata-0 has received as a leader.
            cluster.kill("metadata-0")
            cluster.start_process("metadata-0")
            cluster.run_command("wait-healthy")
            cluster.kill("metadata-1")
            cluster.wait_until_writable(0)
        cluster.run_command("transfer-leadership", "metadata-0")
        error_number = fill_store(cluster.get_mount_path(0), FOLLOWER_MEMORY_LIMIT)
        print(f"the first error is {errno.errorcode.get(error_number)}")
        print(cluster.read_log("metadata-2")[-300:])
        assert_correct(error_number in (None, errno.ENOSPC))
        assert_correct(cluster.is_running("metadata-2"))
