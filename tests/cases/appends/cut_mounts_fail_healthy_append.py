"""Eleven mounts without a path to the array fail a healthy mount's append to their log."""

import errno
import signal
import subprocess
import time

import tcp_proxy
from case_faults import create_proxies
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


CUT_MOUNT_COUNT = 11


def run_case():
    """--control lets only one of the partitioned mounts append."""
    with start_cluster(mounts=CUT_MOUNT_COUNT + 1, size="2G") as cluster:
        proxies, config_path = create_proxies(cluster, "block-")
        for index in range(CUT_MOUNT_COUNT):
            cluster.kill(f"mount-{index}", signal_number=signal.SIGTERM)
            cluster.start_process(f"mount-{index}", config_path)
        cluster.start()
        *cut_paths, healthy_path = [path / "log" for path in cluster.get_mount_paths()]
        healthy_path.write_bytes(b"first\n")
        group = tcp_proxy.ProxyGroup(proxies.values())
        group.set_policy(tcp_proxy.BLACK_HOLE)
        for path in cut_paths[:1] if IS_CONTROL else cut_paths:
            cluster.start_child("sh", "-c", 'echo line >>"$0"', path, stderr=subprocess.DEVNULL)
        time.sleep(1)
        start_time = time.monotonic()
        try:
            with open(healthy_path, "ab", 0) as file:
                file.write(b"healthy\n")
            outcome = "succeeded"
        except OSError as error:
            outcome = f"failed with {errno.errorcode[error.errno]}"
        print(f"the healthy mount's append {outcome} after {time.monotonic() - start_time:.1f} s")
        group.set_policy(tcp_proxy.FORWARD)
        time.sleep(1)
        assert_correct(outcome == "succeeded")


if __name__ == "__main__":
    run_and_exit(run_case)
