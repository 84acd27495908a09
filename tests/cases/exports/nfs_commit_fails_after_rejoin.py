"""After one fence of the gateway's mount, NFS clients cannot write any file that they wrote and
closed earlier (EX1, R5).

With the shipped ganesha.conf, a COMMIT opens a writable descriptor that Ganesha keeps after the
CLOSE, until half of its descriptor limit is in use. The fence fails that descriptor, and each later
COMMIT uses it again, so every fsync and close on a client gives EIO. --control has no fence.
"""

import time

from case_exports import NfsClient, NfsError, enter_private_namespaces, start_ganesha
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "G11"
# Longer than the interval of Ganesha's cleaner thread, which is 90 s.
RECOVERY_TIMEOUT_SECONDS = 100
RETRY_INTERVAL_SECONDS = 20


def try_write(client, path):
    try:
        client.write_file(path, b"second version")
        return "ok"
    except NfsError as error:
        return str(error)


def run_case():
    enter_private_namespaces()
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        cluster.get_mount_path(0).chmod(0o777)
        start_ganesha(cluster, cluster.get_mount_path(0))
        NfsClient().write_file("scene", b"first version")
        if not IS_CONTROL:
            with cluster.pause_processes("mount-0"):
                cluster.wait_for_confirmed_fences(["mount-0"])
        cluster.wait_until_writable(0)
        assert try_write(NfsClient(), "new") == "ok"
        for elapsed_seconds in range(0, RECOVERY_TIMEOUT_SECONDS + 1, RETRY_INTERVAL_SECONDS):
            time.sleep(min(elapsed_seconds, RETRY_INTERVAL_SECONDS))
            outcome = try_write(NfsClient(), "scene")
            print(f"a new client's write, {elapsed_seconds} s after the rejoin: {outcome}")
            if outcome == "ok":
                break
    assert_correct(outcome == "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
