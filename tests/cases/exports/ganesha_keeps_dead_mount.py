"""After a crash and restart of the gateway's daemon, the shipped Ganesha export fails every call,
also those of new clients, until Ganesha is restarted.
"""

import time

from case_exports import NfsClient, NfsError, enter_private_namespaces, start_ganesha
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "G11"


def read_frame():
    try:
        return NfsClient().read_file("frame")
    except NfsError as error:
        return error


def run_case():
    enter_private_namespaces()
    with start_cluster(mounts=1, size="1G") as cluster:
        path = cluster.get_mount_path(0) / "frame"
        path.write_text("pixels")
        start_ganesha(cluster, cluster.get_mount_path(0))
        assert read_frame() == b"pixels"
        if not IS_CONTROL:
            cluster.kill("mount-0")
            cluster.start()
        assert path.read_text() == "pixels"
        deadline = time.monotonic() + 15
        while (result := read_frame()) != b"pixels" and time.monotonic() < deadline:
            time.sleep(1)
        print(f"a new client's read: {result!r}")
        assert_correct(result == b"pixels")


if __name__ == "__main__":
    run_and_exit(run_case)
