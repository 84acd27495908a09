"""Lets mount(8) find mount.arenafs, in the private mount namespace of a script."""

import contextlib
import os
import shutil
import subprocess
from pathlib import Path

from case_faults import enter_mount_namespace
from case_setup import ARENAFS


def find_daemon_id(mount_point):
    for path in Path("/proc").glob("[0-9]*"):
        try:
            if (os.fsencode(mount_point) in (path / "cmdline").read_bytes().split(b"\0")
                    and b"ARENAFS_SUPERVISOR_PID=" in (path / "environ").read_bytes()
                    and (path / "comm").read_text() == "arenafs\n"):
                return int(path.name)
        except OSError:
            continue


@contextlib.contextmanager
def install_helper(cluster):
    """Yields a mount point, and the mount(8) command for it."""
    enter_mount_namespace()
    prefix, mount_point = cluster.directory / "usr", cluster.directory / "node"
    for directory in (prefix / "bin", prefix / "sbin", mount_point):
        directory.mkdir(parents=True)
    (prefix / "bin/arenafs").symlink_to(ARENAFS)
    shutil.copy("packaging/mount.arenafs.sh", prefix / "sbin/mount.arenafs")
    (prefix / "sbin/mount.arenafs").chmod(0o755)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/run"], check=True)
    subprocess.run(["mount", "-t", "overlay", "-o", f"lowerdir={prefix}:/usr", "overlay", "/usr"],
                   check=True)
    cluster.run_command("keygen", "--mount", "node")
    options = f"name=node,config={cluster.config_path},log={mount_point}.log"
    try:
        yield mount_point, ["mount", "-t", "arenafs", "-o", options,
                            f"arenafs:{cluster.load_config()['volume_id']}", mount_point]
    finally:
        subprocess.run(["umount", "--lazy", mount_point, "/usr"])
