"""An image archives the stored files of a small crashed cluster, and their expected contents."""

import fcntl
import hashlib
import json
import os
import random
import shutil
import stat
import subprocess
from pathlib import Path
from typing import Any

from file_agent import FileAgent
from harness import run_arenafs
from system_calls import (ACL_GROUP_OBJ, ACL_MASK, ACL_OTHER, ACL_USER, ACL_USER_OBJ, encode_acl,
                          open_descriptor)

MANIFEST_NAME = "manifest.json"
BACKUP_NAME = "metadata.backup"
# The restore puts the first directory in a snapshot. The second exists only in the log.
DIRECTORY_NAMES = ("in-snapshot", "in-log")
TRASHED_NAMES = ("removed/scene", "replaced", "truncated")
ACL = encode_acl([(ACL_USER_OBJ, 7, -1), (ACL_USER, 6, 1003), (ACL_GROUP_OBJ, 5, -1),
                  (ACL_MASK, 7, -1), (ACL_OTHER, 0, -1)])


def describe_inode(path):
    status = path.lstat()
    description = {name: getattr(status, f"st_{name}") for name in (
        "ino", "mode", "nlink", "uid", "gid", "rdev", "size", "atime_ns", "mtime_ns", "ctime_ns")}
    description["attributes"] = {name: os.getxattr(path, name, follow_symlinks=False).hex()
                                 for name in os.listxattr(path, follow_symlinks=False)}
    if stat.S_ISLNK(status.st_mode):
        description["target"] = os.readlink(path)
    elif stat.S_ISREG(status.st_mode):
        try:
            description["sha256"] = hashlib.sha256(path.read_bytes()).hexdigest()
        except OSError as error:
            description["errno"] = error.errno
    return description


def describe_volume(cluster):
    """Returns what users and administrators can observe, without fields that versions may add."""
    def select_fields(command, *names):
        return [[row[name] for name in names] for row in cluster.run_json_command(*command.split())]

    root = cluster.get_mount_path(0)
    return {
        "inodes": {str(path.relative_to(root)): describe_inode(path) for path in root.rglob("*")},
        "quotas": select_fields("quota list", "path", "used_bytes", "inode_count", "byte_limit"),
        "findings": select_fields("scrub findings", "path", "offset", "length"),
        "retired_names": select_fields("member list-retired", "name")}


def populate_directory(cluster, directory_name):
    directory = cluster.get_mount_path(0) / directory_name
    (directory / "shot").mkdir(parents=True)
    cluster.run_command("quota", "set", directory, "--bytes", "1G", "--inodes", 1000)
    os.setxattr(directory / "shot", "system.posix_acl_default", ACL)
    # The period is a prime, so the data compresses although its blocks differ.
    pattern = random.Random(directory_name).randbytes(1021)
    frame_path = directory / "shot/frame.exr"
    frame_path.write_bytes(pattern * 3000)
    with (open_descriptor(frame_path, os.O_RDWR) as frame,
          open_descriptor(directory / "copy", os.O_WRONLY | os.O_CREAT) as copy):
        os.copy_file_range(frame, copy, 200_000, 1000)
        os.pwrite(frame, b"offset table", 70_000)
        os.pwrite(copy, b"after a hole", 1_000_000)
    os.setxattr(frame_path, "user.version", b"\0\xff3")
    os.chown(frame_path, 1001, 2002)
    os.utime(frame_path, ns=(-1_000_000_007, 5_000_000_000_123_456_789))
    os.link(frame_path, directory / "hard-link")
    os.symlink("shot/frame.exr", directory / "latest")
    os.mkfifo(directory / "fifo")
    os.mknod(directory / "device", stat.S_IFCHR | 0o600, os.makedev(1, 3))
    (directory / "deleted").write_bytes(pattern)
    (directory / "deleted").unlink()
    (directory / "temporary").write_bytes(pattern)
    os.truncate(directory / "temporary", 100)
    (directory / "temporary").rename(directory / os.fsdecode(b"not \xff UTF-8"))


def add_history(cluster: Any, directory_name: str) -> None:
    """Gives the directory two snapshots, a schedule, and each kind of entry in the trash."""
    directory = cluster.get_mount_path(0) / directory_name
    history = directory / "history"
    # Entries expire by the wall clock.
    cluster.run_command("trash", "set", directory, "--keep", "3650d")
    (history / "removed").mkdir(parents=True)
    for name in TRASHED_NAMES:
        (history / name).write_bytes(generate_old_data(name))
    cluster.run_command("snapshot", "create", directory, "old")
    shutil.rmtree(history / "removed")
    (history / "truncated").write_text("new")
    (history / "staged").write_text("new")
    (history / "staged").rename(history / "replaced")
    with open_descriptor(directory / "shot/frame.exr", os.O_WRONLY) as frame:
        os.pwrite(frame, b"after the snapshot", 200_000)
    cluster.run_command("snapshot", "create", directory, "new")
    cluster.run_command("snapshot", "schedule", history, "--every", "366d", "--keep", 100)


def generate_old_data(name: str) -> bytes:
    return name.encode() * 10_000


def describe_history(cluster: Any) -> dict[str, Any]:
    """Omits what a schedule adds, and the inode numbers in snapshots, which each mount assigns."""
    root = cluster.get_mount_path(0)
    report = cluster.run_json_command("snapshot", "list")
    tops = [root / row["path"][1:] / ".snapshots" / row["name"] for row in report["snapshots"]
            if row["period_seconds"] is None]
    paths: list[Path] = [path for top in tops for path in top.rglob("*")]
    return {
        "snapshots": {str(path.relative_to(root)): describe_inode(path) | {"ino": None}
                      for path in paths},
        "schedules": [[row["path"], row["period_seconds"], row["keep_count"]]
                      for row in report["schedules"]],
        "trash": [[row[name] for name in ("id", "path", "size", "cause", "uid", "time", "expiry")]
                  for row in cluster.run_json_command("trash", "list", "/")["entries"]]}


def hold_locked_file(cluster, directory_name):
    """Returns an agent that holds a lock and a write lease."""
    agent = FileAgent(cluster)
    descriptor = agent.run_call("open", cluster.get_mount_path(1) / directory_name / "locked",
                                os.O_RDWR | os.O_CREAT)
    agent.run_call("flock", descriptor, fcntl.LOCK_EX)
    return agent


def write_image(cluster, image_path):
    """Requires a new, running BackupCluster, whose processes it kills."""
    populate_directory(cluster, DIRECTORY_NAMES[0])
    add_history(cluster, DIRECTORY_NAMES[0])
    cluster.write_damaged_file("damaged")
    cluster.run_command("scrub", "run", "--wait", check=False)
    hold_locked_file(cluster, DIRECTORY_NAMES[0])
    backup_path = cluster.create_backup(BACKUP_NAME)
    manifest = {"version": run_arenafs("--version").stdout.strip(),
                "backup": describe_volume(cluster), "backup_history": describe_history(cluster)}
    cluster.destroy_store()
    cluster.restore_backup(backup_path)
    cluster.adopt_and_start()

    populate_directory(cluster, DIRECTORY_NAMES[1])
    add_history(cluster, DIRECTORY_NAMES[1])
    hold_locked_file(cluster, DIRECTORY_NAMES[1])
    cluster.run_command("member", "retire", "mount-2", "--force")
    manifest["volume"] = describe_volume(cluster)
    manifest["volume_history"] = describe_history(cluster)
    cluster.kill(*cluster.get_names())
    archive_cluster(cluster, manifest, image_path)


def archive_cluster(cluster, manifest, image_path):
    (cluster.directory / MANIFEST_NAME).write_text(json.dumps(manifest, indent=1))
    subprocess.run(
        ["tar", "--create", "--xz", "--sparse", "--numeric-owner", "--file", image_path,
         MANIFEST_NAME, BACKUP_NAME, cluster.config_path.name,
         *(server["name"] for server in cluster.load_config()["metadata_servers"]),
         *(path.relative_to(cluster.directory) for path in cluster.get_lun_paths())],
        cwd=cluster.directory, check=True)


def unpack_image(image_path, cluster):
    """Fills the directory of `cluster`, creates new keys, and returns the manifest."""
    cluster.directory.mkdir()
    subprocess.run(["tar", "--extract", "--file", image_path], cwd=cluster.directory, check=True)
    cluster.run_command("keygen")
    return json.loads((cluster.directory / MANIFEST_NAME).read_text())
