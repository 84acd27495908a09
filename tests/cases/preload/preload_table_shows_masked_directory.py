"""A container that masks a directory of the volume with another mount can still read the names and
link targets in it, from the table of the preload library, without any privilege.

The daemon walks the path of a fill request in the volume, and not in the caller's mount namespace.
Only the library checks for submounts. Promises D1 and PL11 (L37 admits it).
"""

import contextlib
import mmap
import multiprocessing
import os
import socket
import struct
import subprocess

from c_library import LIBC
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "G7"
CLONE_NEWNS = 0x20000
USER_ID = 3000
# See src/shared_cache/attachment.h and path_walk.h.
FIRST_REQUEST_OFFSET = 64 * 64 + 4
LINK_TARGET_GOAL, LISTING_GOAL = 4, 5
HIDDEN_NAME, HIDDEN_TARGET = "unannounced-title", "unannounced-target"


def read_table(mount_path):
    """Attaches as the library does, requests two records, and returns the table's bytes."""
    socket_id = os.getpid()
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as receiver:
        receiver.bind(f"\0arenafs-transfer-{socket_id:x}-0")
        attachment = os.getxattr(mount_path, f"system.arenafs.attach3.{socket_id:x}.0")
        table_descriptor, mailbox_descriptor = socket.recv_fds(receiver, 1, 2)[1]
    token = struct.unpack("7Q", attachment)[5]
    mailbox = mmap.mmap(mailbox_descriptor, 0)
    for goal, path in [(LISTING_GOAL, b"masked"), (LINK_TARGET_GOAL, b"masked/latest")]:
        request = struct.pack("BBH", goal, 0, len(path)) + path
        mailbox[FIRST_REQUEST_OFFSET:FIRST_REQUEST_OFFSET + len(request)] = request
        os.getxattr(mount_path, f"system.arenafs.fill3.{token:x}.0")
    return mmap.mmap(table_descriptor, 0, prot=mmap.PROT_READ)[:]


def list_visible_texts(mount_path):
    assert LIBC.unshare(CLONE_NEWNS) == 0
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "mask", mount_path / "masked"], check=True)
    os.setgroups([])
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    assert os.listdir(mount_path / "masked") == []
    with contextlib.suppress(OSError):
        table = read_table(mount_path)
        return [text for text in (HIDDEN_NAME, HIDDEN_TARGET) if text.encode() in table]
    return []


# --control protects the directory by its mode too.
def run_case():
    with start_cluster(mounts=2, size="256M", paths=2) as cluster:
        directory = cluster.get_mount_path(1) / "masked"
        directory.mkdir(0o700 if IS_CONTROL else 0o755)
        (directory / HIDDEN_NAME).touch()
        (directory / "latest").symlink_to(HIDDEN_TARGET)
        with multiprocessing.Pool(1) as pool:
            texts = pool.apply(list_visible_texts, [cluster.get_mount_path(0)])
        print(f"visible in the table: {texts}")
        assert_correct(not texts)


if __name__ == "__main__":
    run_and_exit(run_case)
