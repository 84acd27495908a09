"""If the NFS server starts before the mount, it exports the directory below the mount point, and
keeps doing so (EX1).

--control starts the mount first.
"""

from case_exports import NFS_PORT, NfsClient, NfsError, enter_private_namespaces, is_listening
from case_nfs_server import start_gateway, wait_for_client
from case_setup import IS_CONTROL, assert_correct, run_and_exit
from harness import wait_until


def run_case():
    enter_private_namespaces()
    with start_gateway(is_mounted=IS_CONTROL) as gateway:
        (gateway.cluster.get_mount_path(1) / "frame").write_text("pixels")
        wait_until(lambda: is_listening(NFS_PORT), "the server listened")
        try:
            NfsClient().look_up("")
            assert_correct(IS_CONTROL)
        except NfsError as error:
            print(f"before the mount: {error}")
        gateway.cluster.start()
        result = wait_for_client(lambda client: client.read_file("frame"))
    print(f"a new client's read: {result!r}")
    assert_correct(result == b"pixels")


if __name__ == "__main__":
    run_and_exit(run_case)
