"""`sync` gives a name the bytes, owner and mode of another file, and exits with 0, also with
`--verify`, if the source has reused the inode number of a hard-linked file that it has copied (SY1,
SY4, SY7). The source is an ext4 that is still in use.
"""

import os
import signal
import subprocess

from case_setup import (ARENAFS, IS_CONTROL, MIB, TRIGGER_NOT_REACHED, assert_correct,
                        create_cluster_with_cleanups, run_and_exit)
from harness import wait_until

OPEN_BUG = "G5"
# Each level costs one mutation, so the deepest directory is listed long after the first.
DEPTH = 1500


def write_linked_file(path, other_path, data, mode):
    path.write_bytes(data)
    path.chmod(mode)
    os.link(path, other_path)
    return path.stat().st_ino


# --control keeps the old inode allocated, so the new file gets another number.
def run_case():
    with create_cluster_with_cleanups() as (cluster, cleanups):
        cluster.start(mounts=1, size="256M", paths=2)
        image, server = cluster.directory / "ext4.img", cluster.directory / "old-server"
        server.mkdir()
        with open(image, "wb") as file:
            file.truncate(64 * MIB)
        subprocess.run(["mkfs.ext4", "-q", image], check=True)
        subprocess.run(["mount", "-o", "loop", image, server], check=True)
        cleanups.callback(subprocess.run, ["umount", "--lazy", server])
        source, destination = server / "show", cluster.get_mount_path(0) / "show"
        deep_path = "/".join("d" * DEPTH)
        subprocess.run(["mkdir", "-p", source / deep_path], check=True)
        old_number = write_linked_file(source / "old", server / "old-link", b"old file", 0o644)

        command = cluster.start_child(ARENAFS, "sync", source, "/show", "--verify", "--config",
                                      cluster.config_path)
        wait_until(lambda: (destination / "old").exists()
                   and (destination / "old").stat().st_mode & 0o777, "the first file is copied")
        command.send_signal(signal.SIGSTOP)
        if os.path.exists(destination / deep_path[:-20]):
            raise SystemExit(TRIGGER_NOT_REACHED)
        (source / "old").unlink()
        if not IS_CONTROL:
            (server / "old-link").unlink()
        new_number = write_linked_file(source / "new", server / "new-link", b"new file!", 0o600)
        os.rename(source / "new", source / deep_path / "new")
        command.send_signal(signal.SIGCONT)
        assert (new_number == old_number) != IS_CONTROL

        exit_code = command.wait(150)
        copy = destination / deep_path / "new"
        actual = copy.read_bytes() if copy.exists() else None
        print(f"exit_code={exit_code} expected=b'new file!' actual={actual}")
        assert_correct(actual == b"new file!" or (exit_code != 0 and actual is None))


if __name__ == "__main__":
    run_and_exit(run_case)
