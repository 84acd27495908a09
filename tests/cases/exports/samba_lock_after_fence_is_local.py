"""After a fence of the gateway, Samba grants a shared byte-range lock that no node sees (EX2, R4).

The fence releases the POSIX lock of the workstation's first handle, but smbd still lists it. With
`smbd force process locks`, smbd omits the ranges that its connection has locked through another
handle, so a new handle's lock sends no request. A node then gets an exclusive lock on those bytes,
also after the first handle is closed. --control closes that handle before the new lock.
"""

import contextlib
import fcntl
from pathlib import Path

from case_calls import try_call
from case_exports import enter_private_namespaces, start_samba
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from case_smb import LOCK_FAIL_IMMEDIATELY, LOCK_SHARED, SmbClient, SmbError

OPEN_BUG = "G11"
LOCK_LENGTH = 100


def try_exclusive_lock(path: Path) -> bool:
    with open(path, "r+b") as file:
        return try_call(fcntl.lockf, file, fcntl.LOCK_EX | fcntl.LOCK_NB, LOCK_LENGTH) == "ok"


def open_with_shared_lock(client: SmbClient) -> bytes:
    file_id = client.open_file("database")
    client.change_lock(file_id, 0, LOCK_LENGTH, LOCK_SHARED | LOCK_FAIL_IMMEDIATELY)
    return file_id


def close_fenced_file(client: SmbClient, file_id: bytes) -> None:
    with contextlib.suppress(SmbError):
        client.close_file(file_id)


def run_case() -> None:
    enter_private_namespaces()
    with start_cluster(mounts=2, size="256M", paths=2) as cluster:
        path = cluster.get_mount_path(1) / "database"
        path.write_bytes(bytes(LOCK_LENGTH))
        start_samba(cluster, cluster.get_mount_path(0))
        client = SmbClient()
        fenced_id = open_with_shared_lock(client)
        assert not try_exclusive_lock(path)
        with cluster.pause_processes("mount-0"):
            cluster.wait_for_confirmed_fences(["mount-0"])
        cluster.wait_until_writable(0)
        if IS_CONTROL:
            close_fenced_file(client, fenced_id)
        try:
            open_with_shared_lock(client)
        except SmbError as error:
            assert not IS_CONTROL, error
            return
        if not IS_CONTROL:
            close_fenced_file(client, fenced_id)
        is_granted = try_exclusive_lock(path)
    print(f"a node got an exclusive lock beside the new handle's shared lock: {is_granted}")
    assert_correct(not is_granted)


if __name__ == "__main__":
    run_and_exit(run_case)
