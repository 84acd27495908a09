"""With a configuration file from before `replica add`, `fsck` reports a wrong number of compared
replicas and exits with 0.
"""

import json

import harness
from administration import edit_config, make_replica_entry
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


def run_case():
    with start_cluster(mounts=1, metadata_servers=1, size="64M") as cluster:
        old_config_path = cluster.write_config_variant("old.toml", {})
        names = [f"metadata-{index}" for index in range(1, 5)]
        with edit_config(cluster) as config:
            config["metadata_servers"] += [
                make_replica_entry(cluster, index) for index in range(1, 5)
            ]
        for name in names:
            cluster.start_server(name)
        cluster.run_command("replica", "add", *names)
        cluster.run_command("transfer-leadership", "metadata-0")
        is_wrong = False
        for running_count in (5, 4, 3):
            if running_count < 5:
                cluster.kill(f"metadata-{running_count}")
            result = harness.run_arenafs(
                "fsck",
                "--json",
                "--config",
                cluster.config_path if IS_CONTROL else old_config_path,
                check=False,
            )
            report = json.loads(result.stdout)
            print(
                f"{running_count} of 5 replicas run: exit code {result.returncode},"
                f" compared_replica_count={report['compared_replica_count']},"
                f" {len(report['skipped_replicas'])} skipped"
            )
            is_wrong |= report["compared_replica_count"] != running_count
        assert_correct(not is_wrong)


if __name__ == "__main__":
    run_and_exit(run_case)
