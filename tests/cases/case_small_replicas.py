"""Runs the replicas of a cluster with 768 MiB each, so that the metadata limit is 96 MiB."""

import signal

from case_setup import MIB

MEMORY_LIMIT = 768 * MIB


def restart_with_memory_limit(cluster):
    names = cluster.get_names("metadata-")
    cluster.kill(*names, signal_number=signal.SIGTERM)
    for name in names:
        cluster.start_process(name, launcher=["prlimit", f"--data={MEMORY_LIMIT}"])
    cluster.wait_until_writable(0)


def list_dead_replicas(cluster):
    return [name for name in cluster.get_names("metadata-") if not cluster.is_running(name)]
