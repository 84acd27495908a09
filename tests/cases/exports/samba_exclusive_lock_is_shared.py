"""Through Samba, an exclusive byte-range lock of a read-only handle excludes no shared lock of a
node (EX2).

Samba takes F_RDLCK for it, because F_WRLCK needs a writable descriptor. --control opens the handle
for writing too.
"""

import fcntl

from case_calls import try_call
from case_exports import enter_private_namespaces, start_samba
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from case_smb import GENERIC_READ, GENERIC_WRITE, LOCK_EXCLUSIVE, LOCK_FAIL_IMMEDIATELY, SmbClient

OPEN_BUG = "G11"
LOCK_LENGTH = 100


def run_case():
    enter_private_namespaces()
    with start_cluster(mounts=2, size="256M") as cluster:
        path = cluster.get_mount_path(1) / "database"
        path.write_bytes(bytes(LOCK_LENGTH))
        start_samba(cluster, cluster.get_mount_path(0))
        client = SmbClient()
        file_id = client.open_file(path.name, GENERIC_READ | (GENERIC_WRITE if IS_CONTROL else 0))
        client.change_lock(file_id, 0, LOCK_LENGTH, LOCK_EXCLUSIVE | LOCK_FAIL_IMMEDIATELY)
        with open(path, "rb") as file:
            outcome = try_call(fcntl.lockf, file, fcntl.LOCK_SH | fcntl.LOCK_NB, LOCK_LENGTH)
    print(f"a node's shared lock beside the exclusive one: {outcome}")
    assert_correct(outcome != "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
