"""`wait-healthy` reports success for a LUN that is read-only after a failed sync and confirms no
fence.
"""

import contextlib
import os
import subprocess

from administration import edit_config
from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster


def run_case():
    with start_cluster(
        mounts=1, size="64M", block_servers=2
    ) as cluster, contextlib.ExitStack() as cleanup:
        # A thin volume: a loop device of 66 MiB on a tmpfs that is full after 4 MiB.
        backing_directory = cluster.directory / "thin"
        backing_directory.mkdir()
        subprocess.run(
            [
                "mount",
                "-t",
                "tmpfs",
                "-o",
                f"size={80 if IS_CONTROL else 4}M",
                "tmpfs",
                backing_directory,
            ],
            check=True,
        )
        cleanup.callback(subprocess.run, ["umount", "--lazy", backing_directory])
        backing_path = backing_directory / "volume"
        backing_path.touch()
        os.truncate(backing_path, 66 << 20)
        device = subprocess.check_output(
            ["losetup", "--find", "--show", backing_path], text=True
        ).strip()
        cleanup.callback(subprocess.run, ["losetup", "--detach", device])
        with edit_config(cluster) as config:
            config["block_servers"][0]["luns"].append({"id": 20, "path": device})
        cluster.run_command("format", "--lun", 20)
        cluster.run_command("lun", "add", 20)

        def get_lun_problems():
            return cluster.get_status()["block_servers"][0]["lun_problems"]

        for index in range(20):
            (cluster.get_mount_path(0) / f"frame-{index}").write_bytes(os.urandom(4 << 20))
            if get_lun_problems():
                break
        assert IS_CONTROL or "sync has failed" in get_lun_problems()
        server = cluster.get_status()["block_servers"][0]
        print({key: server[key] for key in ("name", "state", "problem", "lun_problems")})
        health = run_and_print(cluster, "wait-healthy", "--timeout", "10s", check=False)
        assert_correct(health.returncode != 0 or not get_lun_problems())


if __name__ == "__main__":
    run_and_exit(run_case)
