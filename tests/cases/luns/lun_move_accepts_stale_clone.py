"""`lun move` accepts an old clone of the LUNs: closed files give EIO, and correcting the path loses
those written meanwhile (P1).
"""

import os
import signal
import subprocess
import time

from administration import choose_address, edit_config
from case_calls import list_unreadable_files
from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster
from fault_cluster import MIB
from harness import wait_until


def write_files(directory, prefix):
    contents = {f"{prefix}-{index}": os.urandom(MIB) for index in range(4)}
    for name, data in contents.items():
        (directory / name).write_bytes(data)
    return contents


def run_case():
    with start_cluster(mounts=2, block_servers=1, size="128M") as cluster:
        a, b = cluster.get_mount_paths()
        time.sleep(1.5)
        subprocess.run(
            ["cp", "-r", "--sparse=always", "luns", "clones"], cwd=cluster.directory, check=True
        )
        contents = write_files(a, "before-move")
        time.sleep(1.5)
        cluster.kill("block-0", signal_number=signal.SIGTERM)

        address = choose_address(cluster, 2)
        with edit_config(cluster) as config:
            server = config["block_servers"][0]
            server.update(name="block-1", address=address)
            for lun in [] if IS_CONTROL else server["luns"]:
                lun["path"] = lun["path"].replace("luns/", "clones/")
        cluster.start_process("block-1")
        wait_until(lambda: " started" in cluster.read_log("block-1"), "block-1 started")
        if (
            run_and_print(cluster, "lun", "move", *(lun["id"] for lun in server["luns"])).returncode
            != 0
        ):
            return
        failures = list_unreadable_files(b, contents)
        print("after the move:", failures)

        contents |= write_files(a, "after-move")
        cluster.kill("block-1", signal_number=signal.SIGTERM)
        cluster.config_path.write_text(cluster.config_path.read_text().replace("clones/", "luns/"))
        cluster.start_process("block-1")
        cluster.run_command("wait-healthy")
        later_failures = list_unreadable_files(b, contents)
        print("after correcting the paths:", later_failures)
        assert_correct(not failures)
        assert_correct(not later_failures)


if __name__ == "__main__":
    run_and_exit(run_case)
