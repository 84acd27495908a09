"""`--restart` runs the target that the program's symbolic link had at the first start, not "the
path by which it was started" (docs/upgrades.md). After an upgrade that changes the link, a takeover
and the removal of the old version, a crashed daemon never returns (TK6).
"""

import contextlib
import os
import shutil
import signal
import subprocess

from case_setup import ARENAFS, IS_CONTROL, assert_correct, run_and_exit, start_cluster
from harness import BUILD_DIRECTORY, wait_until
from takeovers import SUCCESS_PATTERN

OPEN_BUG = "G4"


def install_version(directory, link_path):
    (directory / "bin").mkdir(parents=True)
    shutil.copy(ARENAFS, directory / "bin")
    (directory / "libfuse").symlink_to(BUILD_DIRECTORY.parent / "libfuse")
    link_path.unlink(missing_ok=True)
    link_path.symlink_to(directory / "bin/arenafs")


# --control keeps the old version installed.
def run_case():
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        path, program = cluster.get_mount_path(0), cluster.directory / "arenafs"
        (path / "marker").touch()
        cluster.kill("mount-0", signal_number=signal.SIGTERM)
        install_version(cluster.directory / "old", program)
        supervisor = cluster.start_child(program, "mount", "--restart", "--name", "mount-0",
                                         "--config", cluster.config_path, path,
                                         stderr=subprocess.DEVNULL)
        wait_until(lambda: os.path.exists(path / "marker"), "the volume is mounted")

        install_version(cluster.directory / "new", program)
        output = subprocess.check_output([program, "mount", "--takeover", path], text=True)
        if not IS_CONTROL:
            shutil.rmtree(cluster.directory / "old")
        generation = cluster.get_member("mount-0")["generation"]
        os.kill(int(SUCCESS_PATTERN.search(output)[1]), signal.SIGKILL)

        def is_mounted_again():
            return (cluster.get_member("mount-0")["generation"] > generation
                    and os.path.exists(path / "marker"))

        with contextlib.suppress(AssertionError):
            wait_until(is_mounted_again, "the volume is mounted again", timeout=20)
        assert_correct(is_mounted_again())
        supervisor.terminate()
        supervisor.wait(150)


if __name__ == "__main__":
    run_and_exit(run_case)
