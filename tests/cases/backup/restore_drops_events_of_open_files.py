"""After a restore, `events` omits truncated files if over 4,096 were being written."""

import os
import subprocess
import sys

import harness
from case_faults import restore_backup
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


# A separate process, because a fork for a command would flush the descriptors.
WRITER = """
import os, sys
descriptors = [os.open(f"{sys.argv[1]}/frame-{index}", os.O_CREAT | os.O_WRONLY)
               for index in range(int(sys.argv[2]))]
print(flush=True)
sys.stdin.readline()
for descriptor in descriptors:
    os.write(descriptor, b"data")
    os.close(descriptor)
"""
WRITER_COUNT = 16


def run_case():
    file_count = 200 if IS_CONTROL else 300
    with start_cluster(mounts=4, size="256M") as cluster:
        mounts = cluster.get_mount_paths()
        writers = []
        for index in range(WRITER_COUNT):
            directory = mounts[index % 4] / f"job-{index}"
            directory.mkdir()
            writers.append(
                cluster.start_child(
                    sys.executable,
                    "-c",
                    WRITER,
                    directory,
                    file_count,
                    stdin=subprocess.PIPE,
                    stdout=subprocess.PIPE,
                )
            )
        assert all(writer.stdout.readline() for writer in writers)
        backup_path = cluster.directory / "metadata.backup"
        cluster.run_command("backup", "create", backup_path)
        for writer in writers:
            writer.stdin.close()
        assert all(writer.wait() == 0 for writer in writers)
        restore_backup(cluster, backup_path)

        harness.wait_until(lambda: os.path.exists(mounts[0] / "job-0"), "the mount rejoined")
        truncated_paths = {
            f"/{path.relative_to(mounts[0])}"
            for path in mounts[0].glob("*/*")
            if path.stat().st_size == 0
        }
        listed_paths = {event.get("path") for event in cluster.get_events()}
        unlisted_count = len(truncated_paths - listed_paths)
        print(f"truncated_count={len(truncated_paths)} unlisted_count={unlisted_count}")
        assert_correct(unlisted_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
