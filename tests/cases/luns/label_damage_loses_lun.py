"""No check finds a flipped bit in a LUN's only label; after the next restart, no LUN of that server
is readable (P1).
"""

import contextlib
import os
import signal
import subprocess
import time

from case_calls import read_file, write_file
from case_setup import ARENAFS, IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster


def count_readable_files(cluster, contents):
    count = 0
    for name, data in contents.items():
        with contextlib.suppress(OSError):
            count += read_file(cluster.get_mount_path(1) / name) == data
    return count


def run_case():
    with start_cluster(mounts=2, size="64M", block_servers=1) as cluster:
        cluster.set_timers(operation_timeout="2s")
        contents = {f"frame-{index}": os.urandom(2 * MIB) for index in range(8)}
        for name, data in contents.items():
            write_file(cluster.get_mount_path(0) / name, data)

        if not IS_CONTROL:
            # One bit of the zero padding after the label's message.
            with open(cluster.get_lun_paths()[0], "r+b") as lun:
                os.pwrite(lun.fileno(), b"\x01", 3000)
                os.fsync(lun.fileno())
        exit_codes = {
            " ".join(command): cluster.run_command(*command, check=False).returncode
            for command in [
                ["scrub", "run", "--wait"],
                ["fsck"],
                ["wait-healthy", "--timeout", "5s"],
            ]
        }
        print("exit codes before the restart:", exit_codes)

        os.kill(cluster.get_pid("block-0"), signal.SIGTERM)
        time.sleep(2.5)
        restart = subprocess.run(
            [ARENAFS, "cluster", "up", cluster.directory], capture_output=True, text=True
        )
        print(f"the restart exited with {restart.returncode}", *restart.stderr.splitlines()[-1:])
        readable_count = count_readable_files(cluster, contents)
        print(f"{readable_count} of {len(contents)} files are readable")
    assert_correct(any(exit_codes.values()) or readable_count >= len(contents))


if __name__ == "__main__":
    run_and_exit(run_case)
