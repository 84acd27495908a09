"""After `rm -rf` and `trash restore --since 10m`, SQLite loses a committed transaction (P1, TR1).

SQLite commits by deleting its rollback journal. The restore that docs/trash.md gives for `rm -rf`
also brings that journal back, although it did not exist when the tree was removed. The next reader
takes it for an interrupted transaction, and undoes the commit without an error. The control purges
the journal's entries from the trash before the `rm -rf`.
"""

import contextlib
import sqlite3
import subprocess

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "G2"
ROW_COUNT = 3


def run_statement(path, statement):
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as connection:
        return connection.execute(statement).fetchall()


def run_case():
    with start_cluster(mounts=1) as cluster:
        cluster.run_command("trash", "set", "/", "--keep", "24h")
        shot = cluster.get_mount_path(0) / "shot"
        shot.mkdir()
        path = shot / "versions.db"
        run_statement(path, "CREATE TABLE versions (number)")
        for number in range(ROW_COUNT):
            run_statement(path, f"INSERT INTO versions VALUES ({number})")
        assert list(shot.iterdir()) == [path], "the journal still exists"
        if IS_CONTROL:
            cluster.run_command("trash", "purge", shot)
        subprocess.run(["rm", "-rf", shot], check=True)
        cluster.run_command("trash", "restore", shot, "--since", "10m")
        print(f"restored names: {sorted(entry.name for entry in shot.iterdir())}")
        rows = run_statement(path, "SELECT number FROM versions")
    print(f"rows: {rows}, expected {ROW_COUNT}")
    assert_correct(len(rows) == ROW_COUNT)


if __name__ == "__main__":
    run_and_exit(run_case)
