"""A journal that its program created without `O_EXCL` or a lock, and deleted after its commit,
returns with a restore of its directory. Promise TR4. The control creates it with `O_EXCL`.
"""

import os

from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster

OPEN_BUG = "G2"


def run_case() -> None:
    with start_cluster(mounts=1, size="256M") as cluster:
        shot = cluster.get_mount_path(0) / "shot"
        shot.mkdir()
        (shot / "database").write_bytes(b"committed")
        with open(shot / "journal", "xb" if IS_CONTROL else "wb") as journal:
            journal.write(b"rollback record")
        (shot / "journal").unlink()
        (shot / "database").unlink()
        run_and_print(cluster, "trash", "restore", shot, check=True)
        names = sorted(os.listdir(shot))
    print(f"names: {names}, expected ['database']")
    assert_correct(names == ["database"])


if __name__ == "__main__":
    run_and_exit(run_case)
