"""A change of mode through a descriptor of a fenced generation."""

import os

from case_containers import start_cluster_for_container
from file_agent import FileAgent


def can_change_mode(has_live_handle: bool) -> bool:
    with start_cluster_for_container(mounts=1, size="64M") as cluster:
        job = FileAgent(cluster)
        path = cluster.get_mount_path(0) / "frame"
        descriptor = job.create_file(path, "frame", 1)
        cluster.run_command("fence", "mount-0")
        cluster.wait_until_writable(0)
        if has_live_handle:
            job.run_call("open", path, os.O_RDONLY)
        error_number = min(job.try_call("fchmod", descriptor, 0o400).error_number for _ in range(3))
        for _ in range(3):
            os.chmod(path, 0o600)
            os.chown(path, 1, 1)
            os.utime(path)
            os.setxattr(path, "user.name", b"")
            os.removexattr(path, "user.name")
    print(f"fchmod: {os.strerror(error_number)}")
    return error_number == 0
