"""An idle mount's reads give EOPNOTSUPP indefinitely if a metadata server has taken the former
address of a block server.
"""

import signal
import time

from administration import edit_config, make_replica_entry
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


def run_case() -> None:
    """--control gives the new replica an unused address."""
    with start_cluster(mounts=2, size="256M") as cluster:
        names_by_lun_parity = {}
        for index in range(40):
            path = cluster.get_mount_path(0) / str(index)
            path.write_bytes(b"x" * 1_000_000)
            for extent in cluster.run_json_command("info", path)["extents"]:
                names_by_lun_parity[extent["lun_id"] % 2] = path.name
        (cluster.get_mount_path(1) / "0").read_bytes()

        cluster.kill("block-1", signal_number=signal.SIGTERM)
        with edit_config(cluster) as config:
            former_server = config["block_servers"].pop()
            config["block_servers"][0]["luns"] += former_server["luns"]
        cluster.run_command("lun", "move", *(lun["id"] for lun in former_server["luns"]))
        with edit_config(cluster) as config:
            replica = config["metadata_servers"][2] = make_replica_entry(cluster, 3)
            if not IS_CONTROL:
                replica["address"] = former_server["address"]
        cluster.start_server("metadata-3")
        cluster.run_command("replica", "replace", "metadata-2", "metadata-3")
        cluster.run_command("wait-healthy")

        errors = []
        for _ in range(10):
            try:
                (cluster.get_mount_path(1) / names_by_lun_parity[1]).read_bytes()
            except OSError as error:
                errors.append(error)
                time.sleep(1)
        print(f"error_count={len(errors)} in 10 reads, 1 s apart: {errors[-1:]}")
        assert_correct(not errors)


if __name__ == "__main__":
    run_and_exit(run_case)
