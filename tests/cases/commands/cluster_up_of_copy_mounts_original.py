"""`cluster up` of a copied directory reports success, starts no server, and mounts the original's
storage.
"""

import os
import subprocess

import harness
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


def run_case():
    with start_cluster(mounts=1, size="64M") as original:
        (original.get_mount_path(0) / "frame").write_bytes(b"data")
        original.stop()
        copy = harness.Cluster(original.directory.with_name(original.directory.name + "-copy"))
        try:
            subprocess.run(["cp", "-a", original.directory, copy.directory], check=True)
            # The control starts the original only after the copy has stopped.
            if not IS_CONTROL:
                original.start()
            result = harness.run_arenafs("cluster", "up", copy.directory, check=False)
            print(
                (
                    "cluster up of the copy: exit code"
                    f" {result.returncode} {result.stdout}{result.stderr}"
                ),
                end="",
            )
            if result.returncode != 0:
                return
            print("processes of the copy:", copy.get_names())
            (copy.get_mount_path(0) / "frame").unlink()
        finally:
            harness.run_arenafs("cluster", "down", copy.directory, check=False)
            subprocess.run(["rm", "-rf", "--one-file-system", copy.directory])
        original.stop()
        original.start()
        names = os.listdir(original.get_mount_path(0))
        print("names in the original after the deletion in the copy:", names)
        assert_correct(names == ["frame"])


if __name__ == "__main__":
    run_and_exit(run_case)
