"""A backup holds the unfenced writer of a crashed host. That host boots and fences its predecessor.
A restore brings the writer back, and `agent` powers the healthy host off (A6, FO3, FO4).
"""

import shutil

from case_agent_hosts import boot_first_server, list_unfenced_names, start_agent_cluster
from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print
from harness import wait_until


# --control takes the backup after the host has returned.
def run_case() -> None:
    with start_agent_cluster() as cluster:
        backup_path, off_path = cluster.directory / "backup", cluster.directory / "agent.off"
        off_path.touch()
        cluster.kill("block-0")
        wait_until(lambda: {lun["server"] for lun in cluster.run_json_command("lun", "list")}
                   == {"block-1"}, "the LUNs have moved")
        assert list_unfenced_names(cluster) == ["block-0"]
        if not IS_CONTROL:
            cluster.run_command("backup", "create", backup_path)
        off_path.unlink()
        boot_first_server(cluster)
        wait_until(lambda: not list_unfenced_names(cluster), "block-0 has fenced its predecessor")
        cluster.run_command("wait-healthy")
        if IS_CONTROL:
            cluster.run_command("backup", "create", backup_path)
        assert not off_path.exists()

        replica_names = cluster.get_names("metadata-")
        cluster.kill(*replica_names)
        for name in replica_names:
            shutil.rmtree(cluster.directory / name)
        cluster.run_command("backup", "restore", backup_path, "--name", "metadata-0")
        for name in replica_names:
            cluster.start_server(name)
        cluster.get_leader()
        run_and_print(cluster, "backup", "adopt", "--all")
        wait_until(lambda: off_path.exists() or not list_unfenced_names(cluster),
                   "no writer is unfenced")
        print(f"the agent has powered the host of block-0 off: {off_path.exists()}")
        assert_correct(not off_path.exists())


if __name__ == "__main__":
    run_and_exit(run_case)
