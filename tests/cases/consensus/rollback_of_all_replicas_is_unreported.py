"""All replicas return to copies of their directories, and serve without an acknowledged name (P1).

The name was committed after the last raise of the watermark, which a partition from the block
servers delays. --control omits that partition, so the store waits for a complete log.
"""

import shutil
import time

from case_replicas import insert_watermark_proxies
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from tcp_proxy import BLACK_HOLE, FORWARD

OPEN_BUG = "J1"
ELECTION_TIMEOUT_SECONDS = 10


def run_case() -> None:
    with start_cluster(mounts=2, size="64M") as cluster:
        a, b = cluster.get_mount_paths()
        names = cluster.get_names("metadata-")
        proxies = insert_watermark_proxies(cluster)
        proxies.set_policy(FORWARD if IS_CONTROL else BLACK_HOLE)
        for name in names:
            shutil.copytree(cluster.directory / name, cluster.directory / f"{name}.copy")
        (a / "shot").mkdir()
        time.sleep(1 if IS_CONTROL else 0)
        cluster.kill(*names)
        for name in names:
            shutil.rmtree(cluster.directory / name)
            (cluster.directory / f"{name}.copy").rename(cluster.directory / name)
            cluster.start_process(name)
        deadline = time.monotonic() + ELECTION_TIMEOUT_SECONDS
        while not (leader := cluster.get_status()["leader"]) and time.monotonic() < deadline:
            time.sleep(0.2)
        if leader:
            cluster.wait_until_writable(1)
            assert_correct((b / "shot").exists())


if __name__ == "__main__":
    run_and_exit(run_case)
