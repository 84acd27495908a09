"""mount.arenafs accepts a name in use on this machine through a copy of the configuration, and the
first mount fails with EIO.
"""

import shutil
import subprocess
import time

import harness
from case_faults import enter_mount_namespace
from case_setup import IS_CONTROL, run_and_exit, start_cluster


def run_case():
    # The helper keeps its locks in /run/arenafs, so the case runs in a private mount namespace.
    enter_mount_namespace()
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/run"], check=True)
    with start_cluster(mounts=0, size="64M") as cluster:
        prefix = cluster.directory / "prefix"
        for name in ("bin", "sbin"):
            (prefix / name).mkdir(parents=True)
        (prefix / "bin/arenafs").symlink_to(harness.ARENAFS)
        shutil.copy("packaging/mount.arenafs.sh", prefix / "sbin/mount.arenafs")
        cluster.run_command("keygen", "--mount", "render-001")

        def run_helper(mount_point, config_path):
            mount_point.mkdir()
            options = f"name=render-001,config={config_path},log={mount_point}.log"
            return subprocess.run(
                [
                    "bash",
                    prefix / "sbin/mount.arenafs",
                    f"arenafs:{cluster.load_config()['volume_id']}",
                    mount_point,
                    "-o",
                    options,
                ],
                capture_output=True,
                text=True,
                timeout=60,
            )

        first_mount, second_mount = cluster.directory / "first", cluster.directory / "second"
        try:
            assert run_helper(first_mount, cluster.config_path).returncode == 0
            # A second file for the same volume, as another kernel_cache mode needs.
            copy_path = cluster.write_config_variant("copy.toml", {})
            result = run_helper(second_mount, cluster.config_path if IS_CONTROL else copy_path)
            print(
                "second mount under the same name: exit code"
                f" {result.returncode} {result.stderr.strip()}"
            )
            time.sleep(5)
            creation = subprocess.run(
                ["timeout", "20", "mkdir", first_mount / "directory"],
                capture_output=True,
                text=True,
            )
            print(
                "mkdir on the first mount: exit code"
                f" {creation.returncode} {creation.stderr.strip()}"
            )
            return result.returncode == 0
        finally:
            for mount_point in (second_mount, first_mount):
                subprocess.run(["umount", "--lazy", mount_point], stderr=subprocess.DEVNULL)
            time.sleep(2)


if __name__ == "__main__":
    run_and_exit(run_case)
