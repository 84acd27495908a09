"""The trash counts a deleted clone's data beyond its first 8,192 slices as exclusive. If
`lun remove` subtracts that from the used space, it starts although the files do not fit on the
remaining LUNs. It purges the whole trash, fails, and leaves the LUNs in the state "removing".

--control creates no clone.
"""

import os

from case_setup import (IS_CONTROL, KIB, MIB, assert_correct, run_and_exit, run_and_print,
                        start_cluster)
from harness import wait_until

SLICE_COUNT = 8500


def run_case() -> None:
    with start_cluster(mounts=1, size="256M", arena_size="4M") as cluster:
        root = cluster.get_mount_path(0)
        (root / "deleted").write_bytes(b"recoverable")
        (root / "deleted").unlink()
        with open(root / "image", "w+b", 0) as image:
            for index in range(SLICE_COUNT):
                os.pwrite(image.fileno(), b"record", index * 64 * KIB)
            image.seek(0, os.SEEK_END)
            image.write(os.urandom(150 * MIB))
            if not IS_CONTROL:
                with open(root / "clone", "wb") as clone:
                    image.seek(0)
                    while os.copy_file_range(image.fileno(), clone.fileno(), 1024 * MIB):
                        pass
                (root / "clone").unlink()
                wait_until(lambda: cluster.get_status()["trash_bytes"] > MIB, "the trash has data")
        lun_ids = [lun["id"] for lun in cluster.run_json_command("lun", "list")]
        result = run_and_print(cluster, "lun", "remove", "--timeout", "10s",
                               *lun_ids[len(lun_ids) // 2:])
        states = {lun["state"] for lun in cluster.run_json_command("lun", "list")}
        entry_count = cluster.get_status()["trash_entry_count"]
        print(f"{result.returncode=} {states=} {entry_count=}")
        assert_correct(states == {"active"} and entry_count > 0)


if __name__ == "__main__":
    run_and_exit(run_case)
