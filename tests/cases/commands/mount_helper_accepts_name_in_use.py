"""mount.arenafs accepts a name in use on this machine, through a copy of the configuration, or of a
mount that it has not started, with its key file or a copy. The earlier mount then fails with EIO.
Concurrent helpers share a mount point.
"""

import os
import shutil
import subprocess
import time

import harness
from case_calls import try_call
from case_faults import enter_mount_namespace
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


def run_case():
    # The helper keeps its locks in /run/arenafs, so the case runs in a private mount namespace.
    enter_mount_namespace()
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/run"], check=True)
    with start_cluster(mounts=1, size="64M") as cluster:
        prefix = cluster.directory / "prefix"
        for name in ("bin", "sbin"):
            (prefix / name).mkdir(parents=True)
        (prefix / "bin/arenafs").symlink_to(harness.ARENAFS)
        shutil.copy("packaging/mount.arenafs.sh", prefix / "sbin/mount.arenafs")
        for name in ("render-001", "render-002", "render-003"):
            cluster.run_command("keygen", "--mount", name)
        mount_points = {name: cluster.directory / name
                        for name in ("first", "second", "third", "fourth", "contended")}
        for mount_point in mount_points.values():
            mount_point.mkdir()
        source = f"arenafs:{cluster.load_config()['volume_id']}"

        def start_helper(directory_name, name, config_path=cluster.config_path):
            mount_point = mount_points[directory_name]
            options = f"name={name},config={config_path},log={mount_point}.log"
            return cluster.start_child("bash", prefix / "sbin/mount.arenafs", source, mount_point,
                                       "-o", options)

        try:
            assert start_helper("first", "render-001").wait(60) == 0
            # A second file for the same volume, as another kernel_cache mode needs.
            copy_path = cluster.write_config_variant("copy.toml", {})
            key_directory = cluster.load_config()["key_directory"]
            shutil.copytree(cluster.directory / key_directory, cluster.directory / "copied-keys")
            copied_keys_path = cluster.write_config_variant(
                "copied-keys.toml", {f'"{key_directory}"': '"copied-keys"'})
            helpers = [
                start_helper("second", "render-001",
                             cluster.config_path if IS_CONTROL else copy_path),
                start_helper("third", "mount-0"),
                start_helper("fourth", "mount-0",
                             cluster.config_path if IS_CONTROL else copied_keys_path),
                start_helper("contended", "render-002"),
                start_helper("contended", "render-003"),
            ]
            exit_codes = [helper.wait(60) for helper in helpers]
            outcomes = [try_call(os.mkdir, root / f"directory-{index}") for index, root
                        in enumerate((mount_points["first"], cluster.get_mount_path(0)))]
            print(f"exit codes: {exit_codes}; mkdir on the earlier mounts: {outcomes}")
            assert_correct(exit_codes in ([32, 32, 32, 0, 32], [32, 32, 32, 32, 0]))
            assert_correct(outcomes == ["ok", "ok"])
        finally:
            for mount_point in (*mount_points.values(), mount_points["contended"]):
                subprocess.run(["umount", "--lazy", mount_point], stderr=subprocess.DEVNULL)
            time.sleep(2)


if __name__ == "__main__":
    run_and_exit(run_case)
