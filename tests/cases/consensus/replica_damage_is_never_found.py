"""No check reads a running replica's files, so damage is found only at a restart."""

import os
import time
from pathlib import Path

import harness
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


def flip_bit(path, offset):
    with open(path, "r+b") as file:
        value = os.pread(file.fileno(), 1, offset)[0]
        os.pwrite(file.fileno(), bytes([value ^ 1]), offset)
        os.fsync(file.fileno())


def run_case():
    """--control changes no bit."""
    with start_cluster(mounts=1, size="256M") as cluster:
        root, names = cluster.get_mount_path(0), cluster.get_names("metadata-")
        (root / "frame").write_bytes(b"closed")
        # More than 64 MiB of log entries make every replica write a snapshot.
        for _ in range(1300):
            os.setxattr(root / "frame", "user.value", os.urandom(60000))
        snapshot_paths = [cluster.directory / name / "snapshot" for name in names]
        harness.wait_until(lambda: all(map(Path.exists, snapshot_paths)), "the snapshots", 20)
        for _ in range(1300):
            os.setxattr(root / "frame", "user.value", os.urandom(60000))
        time.sleep(2)
        is_reported = True
        for path in snapshot_paths:
            if not IS_CONTROL:
                flip_bit(path, path.stat().st_size // 2)
            exit_codes = [
                cluster.run_command(*command, check=False).returncode
                for command in (
                    ["scrub", "run", "--wait"],
                    ["fsck"],
                    ["wait-healthy", "--timeout", "3s"],
                )
            ]
            print(f"{path.parent.name}: exit codes of scrub, fsck, wait-healthy: {exit_codes}")
            is_reported &= all(exit_codes)
        cluster.kill(*names)
        for name in names:
            cluster.start_process(name)
        result = cluster.run_command("wait-healthy", "--timeout", "10s", check=False)
        print(f"after a restart, wait-healthy: exit_code={result.returncode}\n{result.stderr}")
        assert_correct(not (result.returncode != 0 if IS_CONTROL else not is_reported))


if __name__ == "__main__":
    run_and_exit(run_case)
