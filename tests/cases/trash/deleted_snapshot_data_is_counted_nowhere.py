"""On a volume with the default trash, the data of a deleted file that a snapshot has appears in no
byte count: it is not free, and `trash_bytes`, `snapshot_bytes` and `replaced_bytes` are all 0.

A snapshot counts a slice when it is erased, which the trash postpones until the purge. The trash
omits the file because a snapshot may have it. For 24 hours, no command shows which snapshot holds
the space. Promises SN12 and TR7.
"""

import time

from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "G10"
FILE_SIZE = 32 * MIB


def run_case():
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        if not IS_CONTROL:
            cluster.run_command("trash", "set", "/", "--keep", "24h")
        shot = cluster.get_mount_path(0) / "shot"
        shot.mkdir()
        (shot / "plate").write_bytes(bytes(FILE_SIZE))
        cluster.run_command("snapshot", "create", "/shot", "daily")
        (shot / "plate").unlink()
        deadline = time.monotonic() + 10
        while True:
            status = cluster.get_status()
            snapshot = cluster.run_json_command("snapshot", "list", "/shot")["snapshots"][0]
            is_counted = min(snapshot["replaced_bytes"], status["snapshot_bytes"]) >= FILE_SIZE
            if is_counted or time.monotonic() > deadline:
                break
            time.sleep(0.2)
        print({name: value for name, value in (status | snapshot).items() if "_bytes" in name})
        assert_correct(is_counted)


if __name__ == "__main__":
    run_and_exit(run_case)
