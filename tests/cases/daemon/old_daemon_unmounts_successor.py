"""SIGTERM to a lazily unmounted daemon unmounts the new mount at that path, so later frames go to
the local disk (P1).
"""

import contextlib
import os
import subprocess

from case_setup import ARENAFS, IS_CONTROL, assert_correct, run_and_exit, start_mounts
from harness import wait_until


def wait_until_mounted(path):
    wait_until(lambda: os.path.ismount(path), f"{path} was mounted")


@contextlib.contextmanager
def start_mount(config_path, name, path):
    subprocess.run(
        [ARENAFS, "keygen", "--config", config_path, "--mount", name],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    daemon = subprocess.Popen(
        [ARENAFS, "mount", "--config", config_path, "--name", name, path], stderr=subprocess.DEVNULL
    )
    try:
        wait_until_mounted(path)
        yield daemon
    finally:
        daemon.terminate()
        daemon.wait()


def run_case(directory, a, b):
    config_path = directory + "/arenafs.toml"
    path = directory + "/show"
    os.mkdir(path)
    with start_mount(config_path, "old", path) as old_daemon:
        # A forgotten shell keeps the mount busy, and so the old daemon alive.
        shell = subprocess.Popen(["sleep", "100"], cwd=path)
        try:
            subprocess.run(["umount", "--lazy", path], check=True)
            with start_mount(config_path, "new", path):
                # The control ends the shell, after which the old daemon exits by itself.
                (shell if IS_CONTROL else old_daemon).terminate()
                old_daemon.wait(timeout=30)
                is_mounted = os.path.ismount(path)
                with open(path + "/frame", "wb", 0) as file:
                    file.write(b"pixels")
                    os.fsync(file.fileno())
        finally:
            shell.kill()
            shell.wait()
    is_visible = os.path.exists(b + "/frame")
    print(f"the new mount is still mounted: {is_mounted}; B sees the synced frame: {is_visible}")
    assert_correct(is_visible)


def run_on_mounts():
    with start_mounts("--size", "512M") as paths:
        run_case(*paths)


if __name__ == "__main__":
    run_and_exit(run_on_mounts)
