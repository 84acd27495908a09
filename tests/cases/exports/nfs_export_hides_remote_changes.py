"""An NFS client does not see the files that another node has created, extended or removed (EX1)."""

from case_exports import NfsClient, NfsError, enter_private_namespaces
from case_nfs_server import start_gateway
from case_setup import assert_correct, run_and_exit


def try_read(client, name):
    try:
        return client.read_file(name)
    except NfsError as error:
        return str(error)


def run_case():
    enter_private_namespaces()
    with start_gateway() as gateway:
        client = NfsClient()
        path = gateway.cluster.get_mount_path(1) / "frame"
        for _ in range(3):
            assert_correct(try_read(client, path.name) == "NFS4ERR_NOENT")
            for data in (b"new", b"longer", b"short"):
                path.write_bytes(data)
                assert_correct(try_read(client, path.name) == data)
            path.unlink()
        client.write_file("uploaded", b"text")
        assert_correct(path.with_name("uploaded").read_bytes() == b"text")


if __name__ == "__main__":
    run_and_exit(run_case)
