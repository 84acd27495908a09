"""LUN files on a full Btrfs file system."""

import os
import subprocess
import tempfile
import time
from pathlib import Path

from case_calls import try_call, write_file
from case_setup import IS_CONTROL, MIB, assert_correct, create_cluster_with_cleanups

HOST_SIZE = 512 * MIB
LOG_WRITER = 'while :; do dd if=/dev/zero bs=4k >>"$0"; sleep 0.1; done'


def run_case(has_reserve: bool = True, has_snapshot: bool = False) -> None:
    with create_cluster_with_cleanups() as (cluster, cleanups):
        image = cleanups.enter_context(tempfile.NamedTemporaryFile())
        image.truncate(HOST_SIZE)
        lun_directory = cleanups.enter_context(tempfile.TemporaryDirectory())
        subprocess.run(["mkfs.ext4" if IS_CONTROL else "mkfs.btrfs", "-q", image.name], check=True)
        subprocess.run(["mount", "-o", "loop", image.name, lun_directory], check=True)
        cleanups.callback(subprocess.run, ["umount", lun_directory])
        cluster.start(mounts=2, size="8G", arena_size="4M", data_dir=lun_directory)
        cluster.stop()
        with open(cluster.directory / "arenafs.toml", "a") as config:
            config.write('\n[timers]\noperation_timeout = "4s"\n')
        if not has_reserve:
            for path in Path(lun_directory).rglob(".*.reserve-*"):
                path.unlink()
            Path(lun_directory, "log").touch()
            subprocess.run(["chattr", "+i", lun_directory], check=True)
        cluster.start()
        if has_snapshot and not IS_CONTROL:
            subprocess.run(["btrfs", "subvolume", "snapshot", "-r", lun_directory,
                            lun_directory + "/snapshot"], check=True)

        print(
            "fill:", try_call(write_file, cluster.get_mount_path(0) / "runaway", bytes(HOST_SIZE))
        )
        # Another file on the host takes the remaining blocks.
        log_writer = subprocess.Popen(["sh", "-c", LOG_WRITER, lun_directory + "/log"],
                                      stderr=subprocess.DEVNULL)
        cleanups.callback(log_writer.wait)
        cleanups.callback(log_writer.terminate)
        time.sleep(3)
        outcomes = []
        for index in range(2):
            outcomes.append(try_call(os.mkdir, cluster.get_mount_path(1) / f"shot-{index}"))
            time.sleep(1)
        if set(outcomes) == {"ok"}:
            cluster.stop()
            # The log takes any space that the servers have freed.
            subprocess.run(["sync", "--file-system", lun_directory], check=True)
            time.sleep(1)
            cluster.start()
        outcomes.append(try_call(os.unlink, cluster.get_mount_path(1) / "runaway"))
        log_writer.terminate()
        log_writer.wait()
    print(f"mkdir and unlink: {outcomes}")
    assert_correct(set(outcomes) == {"ok"})
