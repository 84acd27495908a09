"""`lun add` of a LUN from an earlier format leaves the store without a leader."""

import time

import administration
from case_setup import IS_CONTROL, BugReproduced, run_and_exit, run_and_print, start_cluster


def run_case():
    with start_cluster(mounts=1, size="64M") as cluster:
        # An acceptance test, with a few leader changes.
        for _ in range(8):
            cluster.run_command("transfer-leadership")
        time.sleep(1.5)
        cluster.stop()

        # Production starts from a new format, with one LUN held in reserve.
        with administration.edit_config(cluster) as config:
            spare_lun = config["block_servers"][1]["luns"].pop()
        cluster.run_command("format", "--force")
        cluster.start()
        mount = cluster.get_mount_path(0)
        for index in range(100):
            (mount / f"frame-{index}").write_bytes(b"data")

        with administration.edit_config(cluster) as config:
            config["block_servers"][1]["luns"].append(spare_lun)
        # Without --force, this says "already formatted as LUN 7" of this volume.
        run_and_print(cluster, "format", "--lun", spare_lun["id"], *["--force"] * IS_CONTROL)
        run_and_print(cluster, "lun", "add", spare_lun["id"])
        run_and_print(cluster, "wait-healthy", "--timeout", "10s")
        run_and_print(cluster, "fsck")

        # Stands for a power loss.
        names = cluster.get_names("metadata-")
        cluster.kill(*names)
        for name in names:
            cluster.start_process(name)
        deadline = time.monotonic() + 15
        while time.monotonic() < deadline:
            if cluster.get_status()["leader"]:
                return
        run_and_print(cluster, "wait-healthy", "--timeout", "1s")
        raise BugReproduced


if __name__ == "__main__":
    run_and_exit(run_case)
