"""An unavailable learner counts against the majority of `backup create` and `fsck`."""

import administration
import harness
from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster


def run_case():
    with start_cluster(mounts=1, size="64M") as cluster:
        cluster.kill("metadata-0")
        with administration.edit_config(cluster) as config:
            administration.pop_server(config["metadata_servers"], "metadata-0")
            config["metadata_servers"].append(administration.make_replica_entry(cluster, 3))
        cluster.start_process("metadata-3")
        harness.wait_until(lambda: "started" in cluster.read_log("metadata-3"), "its start")
        cluster.run_command("transfer-leadership", "metadata-1")
        if not IS_CONTROL:
            run_and_print(
                cluster, "replica", "replace", "metadata-0", "metadata-3", "--timeout", "1ms"
            )
        # A learner that still copies a large state has no checkpoint either.
        cluster.kill("metadata-3")
        (cluster.get_mount_path(0) / "frame").write_bytes(b"the store commits")
        run_and_print(cluster, "replica", "list")
        assert_correct(
            not any(
                [
                    run_and_print(
                        cluster, "backup", "create", cluster.directory / "backup"
                    ).returncode,
                    run_and_print(cluster, "fsck").returncode,
                ]
            )
        )


if __name__ == "__main__":
    run_and_exit(run_case)
