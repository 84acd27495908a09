"""Two runs of `sync` that replace the same file use the same temporary name, so the first renames
the second's incomplete copy over the complete file, and exits with 0. If the second is then killed,
the file stays incomplete (P1, SY3, SY7).
"""

import os
import signal

from case_setup import (ARENAFS, IS_CONTROL, MIB, TRIGGER_NOT_REACHED, assert_correct, run_and_exit,
                        start_cluster)

OPEN_BUG = "G5"
SIZE = 128 * MIB


def start_and_pause(cluster, source, destination):
    """Returns a command that is paused after it has created a temporary file."""
    def list_inode_numbers():
        return {entry.inode() for entry in os.scandir(destination) if entry.name != "frame"}

    old_numbers = list_inode_numbers()
    command = cluster.start_child(ARENAFS, "sync", source, "/show", "--config", cluster.config_path)
    while not list_inode_numbers() - old_numbers and command.poll() is None:
        pass
    command.send_signal(signal.SIGSTOP)
    return command


# --control omits the second run.
def run_case():
    with start_cluster(mounts=1, size="1G", paths=2) as cluster:
        source, destination = cluster.directory / "source", cluster.get_mount_path(0) / "show"
        source.mkdir()
        (source / "frame").write_bytes(b"version 1")
        cluster.run_command("sync", source, "/show")
        data = os.urandom(MIB) * (SIZE // MIB)
        (source / "frame").write_bytes(data)

        first = start_and_pause(cluster, source, destination)
        if first.poll() is not None:
            raise SystemExit(TRIGGER_NOT_REACHED)
        second = None if IS_CONTROL else start_and_pause(cluster, source, destination)
        first.send_signal(signal.SIGCONT)
        exit_code = first.wait(150)
        if second:
            second.kill()
            second.wait()

        actual = (destination / "frame").read_bytes()
        print(f"exit_code={exit_code} size={len(actual)} of {SIZE}, "
              f"mode={(destination / 'frame').stat().st_mode:o}")
        assert_correct(actual == data or (exit_code != 0 and actual == b"version 1"))


if __name__ == "__main__":
    run_and_exit(run_case)
