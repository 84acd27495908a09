"""Through Samba, a shared byte-range lock does not hold on the nodes if another handle of the same
workstation had locked that range first, and is closed (EX2).

By default, smbd takes open file description locks, but omits the ranges that the same connection
holds through another handle. A node then gets an exclusive lock on bytes that the workstation still
has locked. --control opens the second handle through another connection.
"""

import fcntl

from case_calls import try_call
from case_exports import enter_private_namespaces, start_samba
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from case_smb import LOCK_FAIL_IMMEDIATELY, LOCK_SHARED, SmbClient

LOCK_LENGTH = 100


def try_exclusive_lock(path):
    with open(path, "r+b") as file:
        return try_call(fcntl.lockf, file, fcntl.LOCK_EX | fcntl.LOCK_NB, LOCK_LENGTH)


def open_with_shared_lock(client):
    file_id = client.open_file("database")
    client.change_lock(file_id, 0, LOCK_LENGTH, LOCK_SHARED | LOCK_FAIL_IMMEDIATELY)
    return file_id


def run_case():
    enter_private_namespaces()
    with start_cluster(mounts=2, size="256M", paths=2) as cluster:
        path = cluster.get_mount_path(1) / "database"
        path.write_bytes(bytes(LOCK_LENGTH))
        start_samba(cluster, cluster.get_mount_path(0))
        first_client = SmbClient()
        second_client = SmbClient() if IS_CONTROL else first_client
        first_id = open_with_shared_lock(first_client)
        second_id = open_with_shared_lock(second_client)
        assert try_exclusive_lock(path) != "ok"
        first_client.close_file(first_id)
        outcome = try_exclusive_lock(path)
        second_client.close_file(second_id)
        assert_correct(try_exclusive_lock(path) == "ok")
    print(f"a node's exclusive lock beside the second handle's shared lock: {outcome}")
    assert_correct(outcome != "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
