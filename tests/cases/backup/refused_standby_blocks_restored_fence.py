"""A backup holds the unfenced writer of a crashed block server, with `fence = "process"`. After the
restore, that server runs as a standby on stale copies of the LUNs, so it never registers. Its
heartbeats defer the fence of its dead predecessor, and so the confirmation of each mount's fence.

--control gives the standby the LUNs themselves.
"""

import shutil
import signal
import subprocess
import time

from administration import edit_config
from case_agent_hosts import list_unfenced_names
from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster
from fault_cluster import FaultCluster
from harness import wait_until

OPEN_BUG = "N462"
FENCE_TIMEOUT_SECONDS = 35


def swap_preferred_servers(cluster: FaultCluster) -> None:
    with edit_config(cluster) as config:
        first, second = config["block_servers"]
        for key in ("luns", "standby_luns"):
            first[key], second[key] = second[key], first[key]
        paths = {lun["id"]: cluster.directory / lun["path"] for lun in second["luns"]}
        for lun in [] if IS_CONTROL else first["standby_luns"]:
            lun["path"] = f"copy-{lun['id']}.img"
            subprocess.run(["cp", "--sparse=always", paths[lun["id"]],
                            cluster.directory / lun["path"]], check=True)


def run_case() -> None:
    with start_cluster(mounts=2, size="256M", paths=2) as cluster:
        backup_path = cluster.directory / "backup"
        cluster.kill("block-0")
        wait_until(lambda: {lun["server"] for lun in cluster.run_json_command("lun", "list")}
                   == {"block-1"}, "the LUNs have moved")
        cluster.run_command("backup", "create", backup_path)
        assert list_unfenced_names(cluster) == ["block-0"]

        replica_names = cluster.get_names("metadata-")
        cluster.kill("block-1", signal_number=signal.SIGTERM)
        cluster.kill(*replica_names)
        swap_preferred_servers(cluster)
        for name in cluster.get_names("block-"):
            cluster.start_process(name)
        for name in replica_names:
            shutil.rmtree(cluster.directory / name)
        wait_until(lambda: cluster.run_command("backup", "restore", backup_path, "--name",
                                               "metadata-0", check=False).returncode == 0,
                   "the block servers answer")
        for name in replica_names:
            cluster.start_server(name)
        cluster.get_leader()
        run_and_print(cluster, "backup", "adopt", "--all")
        for index in range(2):
            cluster.wait_until_writable(index)

        deadline = time.monotonic() + FENCE_TIMEOUT_SECONDS
        while list_unfenced_names(cluster) and time.monotonic() < deadline:
            time.sleep(0.5)
        result = run_and_print(cluster, "fence", "mount-0")
        print(f"unfenced_names={list_unfenced_names(cluster)}")
        assert_correct(result.returncode == 0 and not list_unfenced_names(cluster))


if __name__ == "__main__":
    run_and_exit(run_case)
