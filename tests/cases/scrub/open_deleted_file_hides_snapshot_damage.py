"""While a deleted file is still open, `scrub run --wait` and `fsck` report no damage in it,
although a snapshot has the file and reads of the snapshot give EIO.

The snapshot reads the live slices of the unlinked inode. is_slice_reachable() looks for a snapshot
only if the inode is in the trash, and hides the finding of any other unlinked inode. Promises P4,
S2, S6, S15 and SN14.
"""

import os

from case_calls import read_file, try_call
from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster
from harness import wait_until

OPEN_BUG = "G9"


def run_case():
    with start_cluster(mounts=2, size="256M", paths=2) as cluster:
        shot, remote_shot = (path / "shot" for path in cluster.get_mount_paths())
        shot.mkdir()
        cluster.write_damaged_file("shot/plugin.so")
        cluster.run_command("snapshot", "create", "/shot", "daily")
        inode_count = cluster.get_status()["inode_count"]
        with open(shot / "plugin.so", "rb") as file:
            os.unlink(shot / "plugin.so")
            if IS_CONTROL:
                file.close()
                wait_until(lambda: cluster.get_status()["inode_count"] < inode_count,
                           "the inode was reclaimed")
            outcome = try_call(read_file, remote_shot / ".snapshots/daily/plugin.so")
            print(f"read of the snapshot's file: {outcome}")
            assert outcome == "Input/output error"
            scrub = run_and_print(cluster, "scrub", "run", "--wait")
            findings = run_and_print(cluster, "scrub", "findings")
            fsck = run_and_print(cluster, "fsck")
        assert_correct(scrub.returncode == 1 and findings.stdout and fsck.returncode != 0)


if __name__ == "__main__":
    run_and_exit(run_case)
