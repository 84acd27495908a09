"""Through NFS-Ganesha, COMMIT succeeds for writes that a fence has dropped (P1, R4, D7, EX1).

A client writes a file, and the gateway's mount is fenced before it commits that data. A second
program of the same user opens the file for reading. Ganesha replaces its fenced descriptor for that
OPEN, and ignores the error of the close. The later WRITEs, the COMMIT and the CLOSE succeed with
the same write verifier, and the file starts with zeros. The control has no second OPEN.
"""

import os

from case_exports import (SHARE_READ, SHARE_WRITE, NfsClient, NfsError, enter_private_namespaces,
                          start_ganesha)
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

PART_SIZE = 64 * 1024


def run_case():
    enter_private_namespaces()
    data = os.urandom(2 * PART_SIZE)
    with start_cluster(mounts=2, size="256M", paths=2) as cluster:
        cluster.get_mount_path(0).chmod(0o777)
        start_ganesha(cluster, cluster.get_mount_path(0))
        client = NfsClient()
        handle, state_id = client.open_file("scene", SHARE_WRITE)
        verifiers = {client.write_unstable(handle, state_id, 0, data[:PART_SIZE])}
        with cluster.pause_processes("mount-0"):
            cluster.wait_for_confirmed_fences(["mount-0"])
        cluster.wait_until_writable(0)
        try:
            if not IS_CONTROL:
                # Linux uses one open owner per user, so this upgrades the writer's state.
                _, state_id = client.open_file("scene", SHARE_READ)
            verifiers.add(client.write_unstable(handle, state_id, PART_SIZE, data[PART_SIZE:]))
            verifiers.add(client.commit_file(handle))
            client.close_file(handle, state_id)
        except NfsError as error:
            print(f"the client got {error}")
            return
        stored = (cluster.get_mount_path(1) / "scene").read_bytes()
    print(f"every operation succeeded: verifier_count={len(verifiers)} size={len(stored)} "
          f"is_first_part_zero={not any(stored[:PART_SIZE])} is_intact={stored == data}")
    # A client sends its data again if the verifier has changed.
    assert_correct(stored == data or len(verifiers) > 1)


if __name__ == "__main__":
    run_and_exit(run_case)
