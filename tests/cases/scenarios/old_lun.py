"""A block server that restarts with an old copy of a LUN."""

import time

import administration
import harness
from case_setup import IS_CONTROL, BugReproduced, start_cluster


def run_case(is_new_store_used=True):
    with start_cluster(mounts=0, size="64M") as cluster:
        for _ in range(8):
            cluster.run_command("transfer-leadership")
        time.sleep(1.5)
        cluster.stop()
        with administration.edit_config(cluster) as config:
            spare_lun = config["block_servers"][1]["luns"].pop()
        cluster.run_command("format", "--force")
        if is_new_store_used:
            cluster.start()
            time.sleep(1.5)
            cluster.stop()
        with administration.edit_config(cluster) as config:
            config["block_servers"][1]["luns"].append(spare_lun)
        if IS_CONTROL:
            cluster.run_command("format", "--lun", spare_lun["id"], "--force")

        for name in ("block-0", "block-1"):
            cluster.start_process(name)
            harness.wait_until(lambda: cluster.get_server(name)["state"] != "unreachable",
                               f"{name} started")
        for index in range(3):
            cluster.start_process(f"metadata-{index}")
        deadline = time.monotonic() + 15
        while time.monotonic() < deadline:
            if cluster.get_status()["leader"]:
                return
        raise BugReproduced
