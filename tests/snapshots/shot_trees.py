"""A tree with every kind of inode, changes to it, and full copies to compare it with."""

import os
import shutil
import stat
from pathlib import Path
from typing import Any

from file_agent import generate_data

MIB = 1 << 20
ARTIST_ID = 1234
# user::rwx user:4321:r-x group::r-x mask::r-x other::---
ACL = bytes.fromhex("02000000" "01000700ffffffff" "02000500e1100000" "04000500ffffffff"
                    "10000500ffffffff" "20000000ffffffff")


def create_show(show: Path) -> None:
    for name in ("shot1/render", "shot2", "shot3/empty"):
        (show / name).mkdir(parents=True)
    for name, size in (("shot1/render/1.exr", 3 * MIB), ("shot1/render/2.exr", 70000),
                       ("shot1/empty", 0), ("shot2/scene", MIB), ("shot2/#notes", 10)):
        (show / name).write_bytes(generate_data(name, size))
    os.truncate(show / "shot1/render/2.exr", 2 * MIB)
    os.link(show / "shot1/render/1.exr", show / "shot1/latest.exr")
    (show / "shot1/link").symlink_to("render/1.exr")
    os.mkfifo(show / "shot1/fifo")
    os.setxattr(show / "shot1/render/2.exr", "user.frame", b"2")
    os.setxattr(show / "shot1", "system.posix_acl_default", ACL)
    os.setxattr(show / "shot3", "system.posix_acl_access", ACL)
    os.chown(show / "shot2/scene", ARTIST_ID, ARTIST_ID)
    (show / "shot2/scene").chmod(0o4750)


def change_show(show: Path) -> None:
    shutil.rmtree(show / "shot1")
    with open(show / "shot2/scene", "r+b") as scene:
        scene.seek(5000)
        scene.write(b"changed")
    (show / "shot2/#notes").unlink()
    (show / "shot2/#notes").mkdir()
    (show / "shot2/#notes/new").write_text("new")
    (show / "shot3").rename(show / "shot4")


def copy_tree(top: Path) -> dict[str, tuple[Any, ...]]:
    """Returns what a user can see of each path, except inode numbers and change times."""
    tree = {}
    for path in (top, *top.rglob("*")):
        status = path.lstat()
        contents: Any = None
        if stat.S_ISREG(status.st_mode):
            contents = path.read_bytes()
        elif stat.S_ISLNK(status.st_mode):
            contents = os.readlink(path)
        attributes = {name: os.getxattr(path, name, follow_symlinks=False)
                      for name in os.listxattr(path, follow_symlinks=False)}
        tree[str(path.relative_to(top))] = (status.st_mode, status.st_uid, status.st_gid,
                                            status.st_nlink, status.st_mtime_ns, attributes,
                                            hash(contents))
    return tree
