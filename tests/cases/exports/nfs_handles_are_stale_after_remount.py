"""After a restart of the gateway, the file handles of all NFS clients can be stale (EX1, D34).

The shipped ganesha.conf sets no file system ID, so a handle contains the mount's device number.
docs/posix.md says that this number can change, and that an export needs `fsid=`. Here two mounts
of the machine start in the other order. --control restarts only Ganesha.
"""

import signal

from case_exports import (NFS_PORT, SHARE_READ, NfsClient, NfsError, enter_private_namespaces,
                          start_ganesha, stop_server)
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from harness import wait_until

OPEN_BUG = "G11"
ANONYMOUS_STATE_ID = bytes(16)
MAX_RESTART_COUNT = 5


def restart_mounts(cluster, names):
    cluster.kill(*names, signal_number=signal.SIGTERM)
    for name in names:
        cluster.start_process(name)
        wait_until(cluster.get_mount_path(int(name[-1])).is_mount, f"{name} was mounted")


def run_case():
    enter_private_namespaces()
    with start_cluster(mounts=2, size="256M", paths=2) as cluster:
        mount = cluster.get_mount_path(0)
        (mount / "frame").write_bytes(b"pixels")
        server = start_ganesha(cluster, mount)
        handle, _ = NfsClient().open_file("frame", SHARE_READ)
        stop_server(server, NFS_PORT)
        old_device = mount.stat().st_dev
        for index in range(0 if IS_CONTROL else MAX_RESTART_COUNT):
            if mount.stat().st_dev == old_device:
                restart_mounts(cluster, sorted(["mount-0", "mount-1"], reverse=index % 2 == 0))
        print(f"st_dev was {old_device:#x}, and is {mount.stat().st_dev:#x}")
        start_ganesha(cluster, mount)
        client = NfsClient()
        assert client.read_file("frame") == b"pixels"
        try:
            outcome = client.read_range(handle, ANONYMOUS_STATE_ID, 0, 100)
        except NfsError as error:
            outcome = error
    print(f"READ with the earlier handle: {outcome}")
    assert_correct(outcome == b"pixels")


if __name__ == "__main__":
    run_and_exit(run_case)
