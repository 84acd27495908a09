"""After a restore, `fsck` reports lost data of a file that was deleted before the backup, and whose
space was discarded afterwards.
"""

import os
import shutil

from case_setup import MIB, assert_correct, run_and_exit, run_and_print, start_cluster
from harness import wait_until

FILE_SIZE = 32 * MIB


def run_case() -> None:
    with start_cluster(mounts=1, block_servers=1, size="256M", arena_size="2M") as cluster:
        def get_allocated_bytes() -> int:
            return sum(path.stat().st_blocks * 512 for path in cluster.get_lun_paths())

        path, backup_path = cluster.get_mount_path(0) / "frame", cluster.directory / "backup"
        path.write_bytes(os.urandom(FILE_SIZE))
        with path.open("rb"):
            path.unlink()
            cluster.run_command("backup", "create", backup_path)
        wait_until(lambda: cluster.run_command("scrub", "run", "--wait")
                   and get_allocated_bytes() < FILE_SIZE * 3 // 4, "the space was discarded")

        names = cluster.get_names("metadata-")
        cluster.kill(*names)
        for name in names:
            shutil.rmtree(cluster.directory / name)
        cluster.run_command("backup", "restore", backup_path, "--name", names[0])
        cluster.run_command("backup", "adopt", "--all")
        for name in names:
            cluster.start_process(name)
        cluster.get_leader()
        outputs: list[str] = []

        def run_fsck() -> bool:
            outputs.append(run_and_print(cluster, "fsck").stdout)
            return "log_index=" in outputs[-1]

        wait_until(run_fsck, "fsck printed a report")
        assert_correct("violation" not in outputs[-1])


if __name__ == "__main__":
    run_and_exit(run_case)
