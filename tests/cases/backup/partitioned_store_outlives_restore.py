"""Replicas that keep running behind a partition from every block server answer a stat and
acknowledge a mkdir after a restore has replaced them (P2).
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

from administration import edit_config, make_replica_entry
from case_calls import try_call
from case_replicas import format_with_epoch_lease, insert_watermark_proxies
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from harness import wait_until
from tcp_proxy import BLACK_HOLE


def repeat_stat(path):
    """Keeps the cache lease in use until a call fails, and returns the start of each other call."""
    start_times = [time.monotonic()]
    while try_call(os.stat, path) == "ok":
        time.sleep(0.01)
        start_times.append(time.monotonic())
    return start_times[:-1]


def run_case() -> None:
    """--control stops the old replicas."""
    with ThreadPoolExecutor() as executor, start_cluster(mounts=1, size="64M") as cluster:
        format_with_epoch_lease(cluster, "20s")
        root = cluster.get_mount_path(0)
        proxies = insert_watermark_proxies(cluster)
        backup_path = cluster.directory / "metadata.backup"
        cluster.run_command("backup", "create", backup_path)
        (root / "frame").touch()
        stats = executor.submit(repeat_stat, root / "frame")
        if IS_CONTROL:
            cluster.kill(*cluster.get_names("metadata-"))
        else:
            proxies.set_policy(BLACK_HOLE)
        with edit_config(cluster) as config:
            config["metadata_servers"] = [make_replica_entry(cluster, 3)]
        for name in cluster.get_names("block-"):
            cluster.kill(name, signal_number=signal.SIGTERM)
            cluster.start_process(name)
        arguments = ("backup", "restore", backup_path, "--name", "metadata-3")
        wait_until(lambda: cluster.run_command(*arguments, check=False).returncode == 0,
                   "the restore succeeded")
        restore_time = time.monotonic()
        mkdir = executor.submit(try_call, os.mkdir, root / "shot")
        wait([mkdir], timeout=3)
        cluster.kill("mount-0")
        stale_count = sum(start_time > restore_time for start_time in stats.result())
        print(f"through the old store: mkdir={mkdir.result()} stat_count={stale_count}")
        assert_correct(mkdir.result() != "ok")
        assert_correct(stale_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
