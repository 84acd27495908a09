"""A file that an NFS client has written and closed keeps its quota and space after another node
has deleted it (EX1, Q7, S18).

The server keeps a descriptor of it. --control writes the file through the gateway's mount instead.
"""

import time

from case_calls import try_call
from case_exports import NfsClient, enter_private_namespaces
from case_nfs_server import start_gateway
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit

DATA = bytes(8 * MIB)
RELEASE_TIMEOUT_SECONDS = 100
RETRY_INTERVAL_SECONDS = 20


def run_case():
    enter_private_namespaces()
    with start_gateway() as gateway:
        cluster = gateway.cluster
        shot = cluster.get_mount_path(1) / "shot"
        shot.mkdir()
        shot.chmod(0o777)
        cluster.run_command("quota", "set", "/shot", "--bytes", "10MiB")
        if IS_CONTROL:
            (cluster.get_mount_path(0) / "shot/plate").write_bytes(DATA)
        else:
            NfsClient().write_file("shot/plate", DATA)
        (shot / "plate").unlink()
        for elapsed_seconds in range(0, RELEASE_TIMEOUT_SECONDS + 1, RETRY_INTERVAL_SECONDS):
            time.sleep(min(elapsed_seconds, RETRY_INTERVAL_SECONDS))
            outcome = try_call((shot / "frame").write_bytes, DATA)
            print(f"8 MiB under an empty quota of 10 MiB, after {elapsed_seconds} s: {outcome}")
            (shot / "frame").unlink()
            if outcome == "ok":
                break
    assert_correct(outcome == "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
