"""A file that was open for writing and synced at the time of a backup is restored truncated,
without a failed_close event.
"""

import shutil
import subprocess
import sys
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster


WRITER = """
import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
os.write(descriptor, bytes(65536))
if sys.argv[2] == "fsync":
    os.fsync(descriptor)
print(flush=True)
input()
os.write(descriptor, bytes(65536))
os.close(descriptor)
"""


def run_case():
    with start_cluster(mounts=1, size="64M") as cluster:
        path = cluster.get_mount_path(0) / "frame"
        writer = cluster.start_child(
            sys.executable,
            "-c",
            WRITER,
            path,
            "none" if IS_CONTROL else "fsync",
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        writer.stdout.readline()
        time.sleep(2)
        backup_path = cluster.directory / "metadata.backup"
        cluster.run_command("backup", "create", backup_path)
        writer.communicate("\n", timeout=30)
        assert writer.returncode == 0 and path.stat().st_size == 131072

        names = cluster.get_names("metadata-")
        cluster.kill(*names, "mount-0")
        for name in names:
            shutil.rmtree(cluster.directory / name)
        cluster.run_command("backup", "restore", backup_path, "--name", names[0])
        cluster.run_command("backup", "adopt", "--all")
        cluster.start()
        run_and_print(cluster, "scrub", "run", "--wait", check=False)
        event_paths = [
            event["path"] for event in cluster.get_events() if event["kind"] == "failed_close"
        ]
        print(f"restored size: {path.stat().st_size} of 131072; failed_close events: {event_paths}")
        assert_correct("/frame" in event_paths)


if __name__ == "__main__":
    run_and_exit(run_case)
