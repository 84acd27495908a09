"""After one fence of the gateway's mount, NFS clients cannot write any file that they wrote and
closed earlier (EX1, R5).

The fence fails a descriptor that the server has kept for COMMIT. --control has no fence.
"""

import time

from case_exports import NfsClient, NfsError, enter_private_namespaces
from case_nfs_server import start_gateway
from case_setup import IS_CONTROL, assert_correct, run_and_exit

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
    with start_gateway() as gateway:
        cluster = gateway.cluster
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
