"""After `rm shot/*`, a user copies a database into the directory, and `trash restore` brings the
other files back. It skips the old database, but puts its write-ahead log beside the new one, whose
rows SQLite then overwrites without an error.

TrashRestorer::restore_item() records a skipped name only if `entry.parent_id() != parent_id`.
Promise P1. The control also removes and creates the directory.
"""

import contextlib
import os
import shutil
import sqlite3
import subprocess
import sys

from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster

KILLED_PROGRAM = """
import os, sqlite3, sys
connection = sqlite3.connect(sys.argv[1], isolation_level=None)
connection.executescript(
    "PRAGMA journal_mode=WAL; CREATE TABLE versions (name); INSERT INTO versions VALUES ('old')")
os._exit(0)
"""


def run_statement(path, statement):
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as connection:
        return connection.execute(statement).fetchall()


def run_case():
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        cluster.run_command("trash", "set", "/", "--keep", "24h")
        shot, source = cluster.get_mount_path(0) / "shot", cluster.directory / "source.db"
        run_statement(source, "CREATE TABLE versions (name)")
        run_statement(source, "INSERT INTO versions VALUES ('new')")
        shot.mkdir()
        (shot / "frame").write_text("pixels")
        subprocess.run([sys.executable, "-c", KILLED_PROGRAM, shot / "versions.db"], check=True)
        subprocess.run("rm -r shot; mkdir shot" if IS_CONTROL else "rm shot/*", shell=True,
                       cwd=shot.parent, check=True)
        shutil.copy(source, shot / "versions.db")
        run_and_print(cluster, "trash", "restore", shot, "--since", "10m", check=True)
        print(f"names: {sorted(os.listdir(shot))}")
        rows = run_statement(shot / "versions.db", "SELECT name FROM versions")
    print(f"rows of the live database: {rows}, expected [('new',)]")
    assert_correct(rows == [("new",)])


if __name__ == "__main__":
    run_and_exit(run_case)
