"""Through NFS-Ganesha, COMMIT succeeds for writes that a full array has dropped (P1, D7, EX1).

The cause is that of nfs_commit_hides_dropped_writes.py, but no fault is needed. The mount accepts a
WRITE that does not fit, and drops it. Space is freed, a second program of the same user opens the
file for reading, and every later operation succeeds. The control has no second OPEN.
"""

import os
import sys
import time

from case_exports import (SHARE_READ, SHARE_WRITE, NfsClient, NfsError,
                          enter_private_namespaces, start_ganesha)
from case_setup import (IS_CONTROL, MIB, TRIGGER_NOT_REACHED, assert_correct, run_and_exit,
                        start_cluster)
from harness import wait_until

PART_SIZE = MIB


def write_until_loss(cluster, client):
    """Writes files of one part without a COMMIT, and returns the first whose data is dropped."""
    for index in range(200):
        name, data = f"frame-{index}", os.urandom(2 * PART_SIZE)
        handle, state_id = client.open_file(name, SHARE_WRITE)
        client.write_unstable(handle, state_id, 0, data[:PART_SIZE])
        # A change of attributes on the gateway commits the write, and tells the client nothing.
        try:
            os.chmod(cluster.get_mount_path(0) / name, 0o666)
        except OSError:
            pass
        if (cluster.get_mount_path(1) / name).stat().st_size < PART_SIZE:
            return name, handle, state_id, data
    sys.exit(TRIGGER_NOT_REACHED)


def run_case():
    enter_private_namespaces()
    with start_cluster(mounts=2, size="256M", paths=2) as cluster:
        cluster.disable_trash()
        cluster.get_mount_path(0).chmod(0o777)
        filler_path = cluster.get_mount_path(0) / "filler"
        filler_path.write_bytes(bytes(100 * MIB))
        start_ganesha(cluster, cluster.get_mount_path(0))
        client = NfsClient()
        name, handle, state_id, data = write_until_loss(cluster, client)
        filler_path.unlink()
        wait_until(lambda: os.statvfs(filler_path.parent).f_bavail > 10000, "space was free")
        time.sleep(3)
        try:
            if not IS_CONTROL:
                _, state_id = client.open_file(name, SHARE_READ)
            client.write_unstable(handle, state_id, PART_SIZE, data[PART_SIZE:])
            client.commit_file(handle)
            client.close_file(handle, state_id)
        except NfsError as error:
            print(f"the client got {error}")
            return
        stored = (cluster.get_mount_path(1) / name).read_bytes()
    print(f"every operation succeeded: size={len(stored)} zero_count={stored.count(0)}")
    assert_correct(stored == data)


if __name__ == "__main__":
    run_and_exit(run_case)
