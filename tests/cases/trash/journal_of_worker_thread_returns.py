"""`trash restore --since` revives SQLite's journal, and the database loses a commit, if a thread
other than the first has committed while any program on that mount had the directory open.

classify_removal() accepts the lock only if `lock.pid == thread_id` while the parent is open, and
a lock has the id of the process. Here a worker records each frame during os.scandir(). Both a live
database and one that returns after `rm -rf` lose the row. Promises P1 and TR1, and docs/trash.md
("What a restore omits"). The control commits in the first thread.
"""

import contextlib
import os
import sqlite3
import subprocess
from concurrent.futures import ThreadPoolExecutor

from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster

FRAME_COUNT = 3


def run_statement(path, statement):
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as connection:
        return connection.execute(statement).fetchall()


def record_frames(shot):
    for entry in os.scandir(shot):
        if entry.name.startswith("frame"):
            run_statement(shot / "versions.db", f"INSERT INTO frames VALUES ('{entry.name}')")


def count_rows_after_restore(cluster, shot, removed_path):
    shot.mkdir()
    run_statement(shot / "versions.db", "CREATE TABLE frames (name)")
    for index in range(FRAME_COUNT):
        (shot / f"frame-{index}").write_text("pixels")
    if IS_CONTROL:
        record_frames(shot)
    else:
        with ThreadPoolExecutor() as executor:
            executor.submit(record_frames, shot).result()
    assert len(run_statement(shot / "versions.db", "SELECT * FROM frames")) == FRAME_COUNT
    subprocess.run(["rm", "-rf", removed_path], check=True)
    run_and_print(cluster, "trash", "restore", shot, "--since", "10m", check=True)
    print(f"names: {sorted(os.listdir(shot))}")
    return len(run_statement(shot / "versions.db", "SELECT * FROM frames"))


def run_case():
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        cluster.run_command("trash", "set", "/", "--keep", "24h")
        live, removed = (cluster.get_mount_path(0) / name for name in ("live", "removed"))
        row_counts = [count_rows_after_restore(cluster, live, live / "frame-0"),
                      count_rows_after_restore(cluster, removed, removed)]
    print(f"row counts: {row_counts}, expected {FRAME_COUNT} each")
    assert_correct(row_counts == [FRAME_COUNT] * 2)


if __name__ == "__main__":
    run_and_exit(run_case)
