"""A restart drops the mount's `nosymfollow` and its propagation type (D11).

The control does not kill the daemon.
"""

import os
import subprocess
from pathlib import Path

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from case_slave_namespaces import crash_daemon
from takeovers import start_daemon, stop_first_mount


def read_attributes(path: Path) -> str:
    return subprocess.check_output(["findmnt", "--noheadings", "--output",
                                    "VFS-OPTIONS,PROPAGATION", "--mountpoint", path], text=True)


def run_case() -> None:
    with start_cluster(mounts=2, size="64M") as cluster:
        mount = cluster.get_mount_path(0)
        stop_first_mount(cluster)
        for is_baseline in (False, True):
            if is_baseline:
                os.environ["ARENAFS_BASELINE_KERNEL"] = "1"
            supervisor = start_daemon(cluster, "--restart")
            subprocess.run(["mount", "--internal-only", "-o", "remount,bind,nosymfollow", mount],
                           check=True)
            for parent_type, mount_type in (("rprivate", "shared"), ("rshared", "private"),
                                            ("rshared", "unbindable")):
                subprocess.run(["mount", f"--make-{parent_type}", "/"], check=True)
                subprocess.run(["mount", f"--make-{mount_type}", mount], check=True)
                expected = read_attributes(mount)
                assert "nosymfollow" in expected
                crash_daemon(cluster, supervisor)
                actual = read_attributes(mount)
                print(f"{IS_CONTROL=} {is_baseline=} {expected=} {actual=}")
                assert_correct(actual == expected)
            supervisor.terminate()
            supervisor.wait()


if __name__ == "__main__":
    run_and_exit(run_case)
