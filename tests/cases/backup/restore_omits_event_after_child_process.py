"""A file that is open for writing is restored without a failed_close event if a child process has
closed a duplicate of its descriptor, or if it was synced before its first write.
"""

import os
import subprocess
import time

from case_faults import restore_backup
from case_setup import assert_correct, run_and_exit, start_cluster

# The client reports a RELEASE in the background.
REPORT_DELAY_SECONDS = 2


def run_case() -> None:
    with start_cluster(mounts=1, size="64M") as cluster:
        root = cluster.get_mount_path(0)
        for name in ("truncated", "unchanged"):
            (root / name).write_bytes(b"old")
        descriptors = {name: os.open(root / name, os.O_WRONLY | os.O_CREAT)
                       for name in ("written", "created", "truncated", "unchanged", "closed")}
        for name in ("written", "closed"):
            os.write(descriptors[name], b"pixels")
        os.ftruncate(descriptors["truncated"], 65536)
        os.fsync(descriptors["truncated"])
        subprocess.run(["true"], check=True)
        time.sleep(REPORT_DELAY_SECONDS)
        os.close(descriptors.pop("closed"))
        subprocess.run(["sh", "-c", 'echo pixels >"$0"', root / "redirected"], check=True)
        time.sleep(REPORT_DELAY_SECONDS)
        backup_path = cluster.directory / "metadata.backup"
        cluster.run_command("backup", "create", backup_path)
        for descriptor in descriptors.values():
            os.close(descriptor)
        restore_backup(cluster, backup_path)
        event_paths = sorted(event["path"] for event in cluster.get_events()
                             if event["kind"] == "failed_close")
    print(f"failed_close events: {event_paths}")
    assert_correct(event_paths == ["/created", "/truncated", "/written"])


if __name__ == "__main__":
    run_and_exit(run_case)
