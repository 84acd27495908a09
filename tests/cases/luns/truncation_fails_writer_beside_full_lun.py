"""While the file system under one LUN is full, a truncation of uncommitted data fails every
writable descriptor of the file with ENOSPC, although the other LUNs take writes.
"""

import os
import subprocess

from case_calls import try_call, write_file
from case_setup import IS_CONTROL, MIB, assert_correct, create_cluster_with_cleanups, run_and_exit


def move_lun_to_tmpfs(cluster, cleanups, size):
    directory = cluster.directory / "small"
    os.mkdir(directory)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", directory], check=True)
    cleanups.callback(subprocess.run, ["umount", directory])
    subprocess.run(["mv", cluster.get_lun_paths()[0], directory], check=True)
    os.symlink(directory / "lun-0.img", cluster.get_lun_paths()[0])


def run_case():
    """--control gives that file system enough space."""
    with create_cluster_with_cleanups() as (cluster, cleanups):
        cluster.start(mounts=1, size="2G", arena_size="4M")
        cluster.stop()
        move_lun_to_tmpfs(cluster, cleanups, (256 if IS_CONTROL else 4) * MIB)
        cluster.start()
        write_file(cluster.get_mount_path(0) / "frame", bytes(100 * MIB))

        # Rotates a log, as the copytruncate option of logrotate does.
        path = cluster.get_mount_path(0) / "log"
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        os.write(descriptor, b"first line\n")
        outcomes = {
            "truncate": try_call(os.truncate, path, 0),
            "write": try_call(os.write, descriptor, b"second line\n"),
            "close": try_call(os.close, descriptor),
            "new file": try_call(write_file, cluster.get_mount_path(0) / "other", bytes(100 * MIB)),
        }
        print(outcomes)
        assert_correct(set(outcomes.values()) == {"ok"})


if __name__ == "__main__":
    run_and_exit(run_case)
