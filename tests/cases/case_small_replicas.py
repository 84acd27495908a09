"""Runs the replicas of a cluster with 768 MiB each, so that the metadata limit is 96 MiB."""

import signal

from case_setup import ARENAFS, MIB

MEMORY_LIMIT = 768 * MIB


def restart_with_memory_limit(cluster):
    names = cluster.get_names("metadata-")
    cluster.kill(*names, signal_number=signal.SIGTERM)
    for name in names:
        with open(cluster.directory / "log" / f"{name}.log", "a") as log:
            process = cluster.start_child(
                "prlimit", f"--data={MEMORY_LIMIT}", ARENAFS, "metadata-server", "--config",
                cluster.config_path, "--name", name, cwd=cluster.directory, stdout=log, stderr=log)
        (cluster.directory / "run" / f"{name}.pid").write_text(f"{process.pid}\n")
    cluster.wait_until_writable(0)


def list_dead_replicas(cluster):
    return [name for name in cluster.get_names("metadata-") if not cluster.is_running(name)]
