"""After one corrupt read from a LUN device, an intact file gives EIO for ever and scrub reports
nothing (P1, P4).
"""

import os
import subprocess
import time

from case_calls import get_read_outcome, write_file
from case_setup import (IS_CONTROL, KIB, MIB, assert_correct, create_cluster_with_cleanups,
                        run_and_exit)


def attach_loop_device(cluster, cleanups, lun_id):
    """Replaces the LUN file with a block device. Returns the path of the device's medium."""
    lun_path = cluster.get_lun_paths()[lun_id]
    medium_path = f"{lun_path}.medium"
    os.rename(lun_path, medium_path)
    device_path = subprocess.check_output(
        ["losetup", "--find", "--show", medium_path], text=True
    ).strip()
    cleanups.callback(subprocess.run, ["losetup", "--detach", device_path])
    os.symlink(device_path, lun_path)
    return medium_path


def invert_byte(path, offset):
    with open(path, "r+b", 0) as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 0xFF]), offset)


def run_case():
    with create_cluster_with_cleanups() as (cluster, cleanups):
        cluster.start(mounts=2, size="256M")
        data = os.urandom(MIB)
        write_file(cluster.get_mount_path(0) / "frame", data)
        extent = cluster.run_json_command("info", cluster.get_mount_path(0) / "frame")["extents"][0]
        cluster.stop()
        medium_path = attach_loop_device(cluster, cleanups, extent["lun_id"])
        cluster.start()

        # The device returns one wrong byte, is read once (not with --control), and is repaired.
        offset = extent["lun_offset"] + 300 * KIB
        invert_byte(medium_path, offset)
        if not IS_CONTROL:
            print(
                "read during the fault:",
                get_read_outcome(cluster.get_mount_path(0) / "frame", data),
            )
        invert_byte(medium_path, offset)

        # The runbook's step after a repair of the device.
        exit_code = cluster.run_command("scrub", "run", "--wait", check=False).returncode
        print(f"after the repair, `scrub run --wait` exited with {exit_code}")
        outcomes = []
        for _ in range(5):
            outcomes.append(get_read_outcome(cluster.get_mount_path(1) / "frame", data))
            time.sleep(2)
        findings = cluster.run_command("scrub", "findings", check=False).stdout.strip()
        print(f"reads on another mount: {outcomes}\nfindings: {findings}")
        print(f"`fsck` exited with {cluster.run_command('fsck', check=False).returncode}")
        cluster.stop()
        cluster.start()
        print(
            "read after a restart of the cluster:",
            get_read_outcome(cluster.get_mount_path(1) / "frame", data),
        )
    assert_correct(outcomes[-1] == "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
