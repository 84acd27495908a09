"""Through the NFS export, a user reads and overwrites files that a POSIX ACL denies to that user
(D11, EX1).

A server that checks only the mode bits ignores a named entry, and takes the ACL's mask for the
rights of the owning group. --control denies the same access by the mode bits.
"""

import os
import subprocess

from case_exports import NfsClient, NfsError, enter_private_namespaces
from case_nfs_server import start_gateway
from case_setup import IS_CONTROL, assert_correct, run_and_exit

USER_ID = GROUP_ID = 1001
OTHER_USER_ID = 1002
# The mode and the ACL entry of files that belong to root and GROUP_ID.
FILES = {"denied_user": (0o666, f"u:{USER_ID}:-"),
         "shared_with_other_user": (0o600, f"u:{OTHER_USER_ID}:rw")}


def is_permitted(function, *arguments):
    try:
        function(*arguments)
        return True
    except NfsError:
        return False


def run_case():
    enter_private_namespaces()
    with start_gateway() as gateway:
        cluster = gateway.cluster
        client = NfsClient(USER_ID, GROUP_ID)
        client.write_file("permitted", b"text")
        assert client.read_file("permitted") == b"text"
        results = []
        for name, (mode, entry) in FILES.items():
            path = cluster.get_mount_path(1) / name
            path.write_bytes(b"secret")
            os.chown(path, 0, GROUP_ID)
            path.chmod(0o600 if IS_CONTROL else mode)
            if not IS_CONTROL:
                subprocess.run(["setfacl", "-m", entry, path], check=True)
            assert subprocess.run(["cat", path], user=USER_ID, group=GROUP_ID, extra_groups=[],
                                  capture_output=True).returncode == 1
            is_readable = is_permitted(client.read_file, name)
            is_permitted(client.write_file, name, b"edited")
            print(f"{name}: is_readable={is_readable} contents={path.read_bytes()}")
            results.append(not is_readable and path.read_bytes() == b"secret")
    assert_correct(all(results))


if __name__ == "__main__":
    run_and_exit(run_case)
