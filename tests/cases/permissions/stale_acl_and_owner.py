"""getxattr and chmod on A use the ACL and owner from before B's acknowledged change.

This affects paths whose last component needs no LOOKUP. Needs root.
"""

import os
import struct
import subprocess
import time

from case_setup import assert_correct, run_and_exit, start_mounts

ACL_NAME = "system.posix_acl_access"


def make_acl(permissions):
    entries = [(1, 7, -1), (2, permissions, 1234), (4, 5, -1), (16, 7, -1), (32, 5, -1)]
    return struct.pack("I", 2) + b"".join(struct.pack("HHi", *entry) for entry in entries)


def count_stale_results(label, path, remote_path):
    os.setxattr(remote_path, ACL_NAME, make_acl(7))
    os.stat(path)
    os.getxattr(path, ACL_NAME)
    os.setxattr(remote_path, ACL_NAME, make_acl(0))
    time.sleep(3)
    is_acl_stale = os.getxattr(path, ACL_NAME) != make_acl(0)
    os.stat(path)
    os.chown(remote_path, 1000, 0)
    time.sleep(1.5)
    os.seteuid(1000)
    try:
        os.chmod(path, 0o755)
        is_owner_stale = False
    except PermissionError:
        is_owner_stale = True
    os.seteuid(0)
    os.chown(remote_path, 0, 0)
    print(f"{label}: old ACL after 3 s={is_acl_stale}, EPERM for the new owner={is_owner_stale}")
    return is_acl_stale + is_owner_stale


def run_case():
    with start_mounts("--size", "256M") as (directory, a, b):
        for path in (b + "/parent/child", b + "/project", directory + "/bind"):
            os.makedirs(path)
        os.mknod(b + "/file")
        os.chdir(a + "/parent/child")
        descriptor = os.open(a + "/file", os.O_PATH)
        subprocess.run(["mount", "--bind", a + "/project", directory + "/bind"], check=True)
        try:
            stale_count = sum(
                count_stale_results(*case)
                for case in [
                    ("mount root", a, b),
                    ("bind mount root", directory + "/bind", b + "/project"),
                    ("..", "..", b + "/parent"),
                    ("/proc/self/cwd", "/proc/self/cwd", b + "/parent/child"),
                    ("/proc/self/fd/N with O_PATH", f"/proc/self/fd/{descriptor}", b + "/file"),
                ]
            )
        finally:
            os.close(descriptor)
            subprocess.run(["umount", directory + "/bind"])
    print(f"stale results: {stale_count} of 10")
    assert_correct(stale_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
