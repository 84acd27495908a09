"""A run of `sync` was paused until its fence, its repetition has verified every file, and a user
has since appended to the files. When the first run resumes, it removes some of them (P1, and
sync.md's "Each removes only incomplete copies").

EntryCopier::resume_copy() takes a copy for incomplete if it differs from the source, and so also a
complete one that has changed since.
"""

import os
import signal

from case_setup import (ARENAFS, IS_CONTROL, KIB, assert_correct, run_and_exit, run_and_print,
                        start_cluster)
from harness import wait_until

# With more files the run has several members, whose mass expiry delays the fence by a minute.
FILE_COUNT = 450


def count_live_runs(cluster):
    return sum(member["name"].startswith("sync-") and member["state"] not in ("fenced", "left")
               for member in cluster.get_status()["members"])


def has_complete_file(directory):
    return any((directory / name).stat().st_mode & 0o777 for name in os.listdir(directory)[:1])


def count_lost_files(cluster, source, name):
    destination = cluster.get_mount_path(0) / name
    destination.mkdir()
    first = cluster.start_child(ARENAFS, "sync", source, f"/{name}", "--config",
                                cluster.config_path)
    while not has_complete_file(destination) and first.poll() is None:
        pass
    first.send_signal(signal.SIGSTOP)
    if first.poll() is not None:
        return 0
    wait_until(lambda: count_live_runs(cluster) == 0, "the paused run is fenced")
    run_and_print(cluster, "sync", source, f"/{name}", "--verify", check=True)
    assert set(os.listdir(destination)) == set(os.listdir(source))

    for path in [] if IS_CONTROL else destination.iterdir():
        with open(path, "ab") as file:
            file.write(b"a day of work")
    first.send_signal(signal.SIGCONT)
    exit_code = first.wait(150)
    lost_count = len(set(os.listdir(source)) - set(os.listdir(destination)))
    print(f"exit_code={exit_code}; {lost_count} verified files are missing")
    return lost_count


# --control appends nothing.
def run_case():
    with start_cluster(mounts=1, size="512M", paths=2) as cluster:
        source = cluster.directory / "source"
        source.mkdir()
        for index in range(FILE_COUNT):
            (source / f"frame-{index}").write_bytes(os.urandom(4 * KIB))
        for index in range(4):
            assert_correct(count_lost_files(cluster, source, f"show-{index}") == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
