"""Replicas that keep running behind a partition from every block server acknowledge a mkdir after
a restore has replaced them (P2).
"""

import os
import signal

from administration import edit_config, make_replica_entry
from case_calls import try_call
from case_replicas import insert_watermark_proxies
from case_setup import IS_CONTROL, run_and_exit, start_cluster
from harness import wait_until
from tcp_proxy import BLACK_HOLE


def run_case() -> bool:
    """--control lets the old replicas reach the block servers."""
    with start_cluster(mounts=1, size="64M") as cluster:
        proxies = insert_watermark_proxies(cluster)
        backup_path = cluster.directory / "metadata.backup"
        cluster.run_command("backup", "create", backup_path)
        if not IS_CONTROL:
            proxies.set_policy(BLACK_HOLE)
        with edit_config(cluster) as config:
            config["metadata_servers"] = [make_replica_entry(cluster, 3)]
        for name in cluster.get_names("block-"):
            cluster.kill(name, signal_number=signal.SIGTERM)
            cluster.start_process(name)
        arguments = ("backup", "restore", backup_path, "--name", "metadata-3")
        wait_until(lambda: cluster.run_command(*arguments, check=False).returncode == 0,
                   "the restore succeeded")
        outcome = try_call(os.mkdir, cluster.get_mount_path(0) / "shot")
        print(f"mkdir through the old store: {outcome}")
        return outcome == "ok"


if __name__ == "__main__":
    run_and_exit(run_case)
