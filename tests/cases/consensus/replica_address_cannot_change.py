"""No documented step moves a replica to a new address under its name, or its repetition fails."""

import shutil

import administration
from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster


def run_case():
    with start_cluster(mounts=1, size="64M") as cluster:
        cluster.kill("metadata-0")
        shutil.rmtree(cluster.directory / "metadata-0")
        entry = administration.make_replica_entry(cluster, 3 if IS_CONTROL else 0)
        with administration.edit_config(cluster) as config:
            config["metadata_servers"][0] = entry
        cluster.start_server(entry["name"])
        if (
            run_and_print(cluster, "replica", "replace", "metadata-0", entry["name"]).returncode
            != 0
        ):
            run_and_print(cluster, "replica", "add", entry["name"])
            run_and_print(cluster, "replica", "remove", "metadata-0")
        repetition = run_and_print(cluster, "replica", "replace", "metadata-0", entry["name"])
        assert_correct(repetition.returncode == 0)
        assert_correct(run_and_print(cluster, "wait-healthy", "--timeout", "10s").returncode == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
