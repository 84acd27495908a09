"""SQLite connections in WAL mode on different mounts lose commits or damage the database.

Each mount runs one writer and one reader. Source: anomalyco/opencode#14970.
"""

import collections
import multiprocessing
import os
import sqlite3
import time

from case_setup import check_shared_directory, run_and_exit


DURATION_SECONDS = 12


def run_client(directory, is_writer):
    """Returns the number of acknowledged commits and the error messages other than
    lock timeouts.
    """
    connection = sqlite3.connect(
        os.path.join(directory, "jobs.db"), timeout=2, isolation_level=None
    )
    commit_count = 0
    errors = collections.Counter()
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        try:
            if is_writer:
                connection.execute("BEGIN IMMEDIATE")
                connection.execute("UPDATE counter SET value = value + 1")
                connection.execute("INSERT INTO jobs VALUES (randomblob(20000))")
                connection.execute("COMMIT")
                commit_count += 1
            else:
                connection.execute("BEGIN")
                (value,) = connection.execute("SELECT value FROM counter").fetchone()
                (row_count,) = connection.execute("SELECT count(*) FROM jobs").fetchone()
                connection.execute("COMMIT")
                if value != row_count:
                    errors["inconsistent snapshot"] += 1
        except sqlite3.Error as error:
            if "is locked" not in str(error):
                errors[str(error)] += 1
            connection.rollback()
        time.sleep(0.005)
    connection.close()
    return commit_count, errors


def find_failure(directories):
    path = os.path.join(directories[0], "jobs.db")
    connection = sqlite3.connect(path)
    connection.executescript(
        "PRAGMA journal_mode = WAL; CREATE TABLE jobs (payload); CREATE TABLE counter AS SELECT 0"
        " AS value"
    )
    connection.close()
    clients = [(directory, is_writer) for directory in directories for is_writer in (True, False)]
    with multiprocessing.Pool(len(clients)) as pool:
        results = pool.starmap(run_client, clients, chunksize=1)
    commit_count = sum(count for count, _ in results)
    errors = dict(sum((counter for _, counter in results), collections.Counter()))
    connection = sqlite3.connect(path)
    try:
        (integrity,) = connection.execute("PRAGMA integrity_check(1)").fetchone()
        (row_count,) = connection.execute("SELECT count(*) FROM jobs").fetchone()
    except sqlite3.Error as error:
        integrity, row_count = str(error), None
    connection.close()
    summary = (
        f"commit_count={commit_count} row_count={row_count} integrity={integrity!r} errors={errors}"
    )
    print(summary)
    # A refusal of the second mount is acceptable. Lost commits and wrong reads are not.
    has_wrong_read = any("malformed" in message or "inconsistent" in message for message in errors)
    return (
        summary
        if has_wrong_read or integrity != "ok" or not commit_count or row_count != commit_count
        else None
    )


if __name__ == "__main__":
    run_and_exit(lambda: check_shared_directory(find_failure))
