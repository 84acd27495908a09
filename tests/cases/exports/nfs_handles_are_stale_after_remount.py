"""After a restart of the gateway, the file handles of all NFS clients can be stale (EX1, D34).

Without `fsid`, a handle contains the mount's device number. Here two mounts of the machine start in
the other order. --control restarts only the NFS server.
"""

import signal

from case_exports import SHARE_READ, NfsClient, NfsError, enter_private_namespaces
from case_nfs_server import start_gateway, wait_for_client
from case_setup import IS_CONTROL, assert_correct, run_and_exit
from harness import wait_until

ANONYMOUS_STATE_ID = bytes(16)
MAX_RESTART_COUNT = 5


def restart_mounts(cluster, names):
    cluster.kill(*names, signal_number=signal.SIGTERM)
    for name in names:
        cluster.start_process(name)
        wait_until(cluster.get_mount_path(int(name[-1])).is_mount, f"{name} was mounted")


def run_case():
    enter_private_namespaces()
    with start_gateway() as gateway:
        cluster = gateway.cluster
        mount = cluster.get_mount_path(0)
        (mount / "frame").write_bytes(b"pixels")
        handle, _ = NfsClient().open_file("frame", SHARE_READ)
        gateway.stop_service()
        old_device = mount.stat().st_dev
        for index in range(0 if IS_CONTROL else MAX_RESTART_COUNT):
            if mount.stat().st_dev == old_device:
                restart_mounts(cluster, sorted(["mount-0", "mount-1"], reverse=index % 2 == 0))
        print(f"st_dev was {old_device:#x}, and is {mount.stat().st_dev:#x}")
        gateway.start_service()
        assert wait_for_client(lambda client: client.read_file("frame")) == b"pixels"
        try:
            outcome = NfsClient().read_range(handle, ANONYMOUS_STATE_ID, 0, 100)
        except NfsError as error:
            outcome = error
    print(f"READ with the earlier handle: {outcome}")
    assert_correct(outcome == b"pixels")


if __name__ == "__main__":
    run_and_exit(run_case)
