"""A running mount that has not used a block server yet cannot read its LUNs after `lun move` to a
new address (P1).
"""

import os
import signal
import subprocess
import time

from administration import choose_address, edit_config
from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster


def run_case():
    with start_cluster(mounts=2, size="256M") as cluster:
        writer, reader = cluster.get_mount_paths()
        lun_ids = [lun["id"] for lun in cluster.load_config()["block_servers"][1]["luns"]]
        data = os.urandom(1 << 20)
        for index in range(200):
            name = f"frame-{index}"
            (writer / name).write_bytes(data)
            extents = cluster.run_json_command("info", f"/{name}")["extents"]
            if extents[0]["lun_id"] in lun_ids:
                break
        else:
            raise RuntimeError("no file was placed on block-1")
        if IS_CONTROL:
            # One request to block-1 before the move makes the mount follow the published address.
            assert (reader / name).read_bytes() == data
            (writer / name).rename(writer / "read_before_the_move")
            for index in range(200):
                (writer / name).write_bytes(data)
                if cluster.run_json_command("info", f"/{name}")["extents"][0]["lun_id"] in lun_ids:
                    break

        # docs/operations.md: "The new block server can be ... the old name at a new address."
        cluster.kill("block-1", signal_number=signal.SIGTERM)
        new_address = choose_address(cluster, 2)
        with edit_config(cluster) as config:
            config["block_servers"][1]["address"] = new_address
        cluster.start_process("block-1")
        run_and_print(cluster, "lun", "move", *lun_ids, check=True)
        run_and_print(cluster, "wait-healthy", check=True)

        start_time = time.monotonic()
        result = subprocess.run(
            ["timeout", "80", "dd", f"if={reader / name}", "bs=1M", "status=none"],
            capture_output=True,
        )
        print(
            f"read on mount-1: {len(result.stdout)} of {len(data)} bytes after "
            f"{time.monotonic() - start_time:.1f} s {result.stderr.decode().strip()}"
        )
        assert_correct(result.stdout == data)


if __name__ == "__main__":
    run_and_exit(run_case)
