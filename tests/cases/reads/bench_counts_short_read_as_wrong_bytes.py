"""With ARENAFS_BASELINE_KERNEL=1, `arenafs-bench farm` must report no wrong bytes when the cluster
is killed.

A buffered read that fails partway returns a short count. Client::verify_tiles() counted the rest of
the tile as wrong instead of reading again (G28).
"""

import os

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from harness import SMALL_FARM, wait_until

CLUSTER_COUNT = 7
ROUNDS_PER_CLUSTER = 5


def run_round(cluster, manifest):
    bench = cluster.start_bench("farm", *SMALL_FARM, "--duration", 600, "--retain", 8,
                                "--manifest", manifest)
    wait_until(lambda: manifest.exists() and manifest.read_bytes().count(b"\n") >= 300,
               "the manifest had 300 lines")
    cluster.kill(*cluster.get_names())
    report = bench.stop(check=False)
    print(f"wrong_byte_count={report['wrong_byte_count']}",
          *(text for text in report["error_messages"] if "wrong" in text), sep="\n  ")
    cluster.start()
    assert_correct(report["wrong_byte_count"] == 0)


# --control uses all features of the kernel.
def run_case():
    os.environ["ARENAFS_BASELINE_KERNEL"] = "0" if IS_CONTROL else "1"
    for _ in range(CLUSTER_COUNT):
        with start_cluster(mounts=4, size="1G", paths=2) as cluster:
            for index in range(ROUNDS_PER_CLUSTER):
                run_round(cluster, cluster.directory / f"manifest-{index}")


if __name__ == "__main__":
    run_and_exit(run_case)
