"""While the array is stalled, a new leader shows B the name of A's unacknowledged mkdir, which a
rollback of two replicas could still lose (N8, P2). Without a pending change, B must not wait.
"""

from concurrent.futures import ThreadPoolExecutor, wait

from case_setup import run_and_exit, start_cluster
from harness import wait_until

COUNTER_NAME = "metadata_server.commit_awaited_watermark"


def run_case() -> bool:
    with ThreadPoolExecutor() as executor, start_cluster(mounts=2, size="64M") as cluster:
        a, b = (path / "shot" for path in cluster.get_mount_paths())
        block_servers = cluster.get_names("block-")
        cluster.enable_disk_stalls(*block_servers)
        cluster.wait_until_writable(0)
        with cluster.stall_disks(*block_servers):
            cluster.run_command("transfer-leadership")
            assert not b.with_name("other").exists()
            initial_count = cluster.get_counter(COUNTER_NAME)
            creation = executor.submit(a.mkdir)
            wait_until(lambda: cluster.get_counter(COUNTER_NAME) > initial_count,
                       "the mkdir was applied")
            cluster.run_command("transfer-leadership")
            lookup = executor.submit(b.exists)
            is_revealed = bool(wait([lookup], timeout=3).done)
        creation.result()
        print(f"{is_revealed=}")
        return is_revealed or not lookup.result()


if __name__ == "__main__":
    run_and_exit(run_case)
