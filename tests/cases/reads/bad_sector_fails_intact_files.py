"""One unreadable sector under a LUN file makes intact neighbouring files give EIO, and no finding
names them (P1).
"""

import errno
import os
import subprocess
import tempfile

from case_calls import read_file, write_file
from case_faults import FaultyDisk
from case_setup import (IS_CONTROL, KIB, MIB, assert_correct, create_cluster_with_cleanups,
                        run_and_exit)


# Needs a kernel with large folios on ext4 (Linux 6.16). --control keeps the bad sector and sets
# direct_io.
FILE_COUNT = 400
FILE_SIZE = 100 * KIB


class BadSectorDisk(FaultyDisk):
    bad_offset = -1

    def read_range(self, offset, length):
        if offset <= self.bad_offset < offset + length:
            raise OSError(errno.EIO, "medium error")
        return super().read_range(offset, length)


def mount_lun_file_system(cluster, cleanups, directory):
    """Mounts a new ext4 on a loop device at `directory`. Returns the device's medium."""
    medium_path = directory + ".medium"
    write_file(medium_path, b"")
    cleanups.callback(os.unlink, medium_path)
    os.truncate(medium_path, 512 * MIB)
    subprocess.run(["mkfs.ext4", "-q", "-b", "4096", medium_path], check=True)
    disk = BadSectorDisk(medium_path)
    cleanups.callback(disk.unmount)
    command = ["losetup", "--find", "--show", "--direct-io=on", medium_path]
    device_path = subprocess.check_output(command, text=True).strip()
    cleanups.callback(subprocess.run, ["losetup", "--detach", device_path])
    subprocess.run(["mount", device_path, directory], check=True)
    cleanups.callback(subprocess.run, ["umount", directory])
    return disk


def evict_lun_pages(directory):
    for name in os.listdir(directory):
        if name.endswith(".img"):
            with open(f"{directory}/{name}", "rb") as lun:
                os.posix_fadvise(lun.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def list_unreadable_files(cluster, mount_index, names):
    unreadable_names = []
    for name in names:
        try:
            read_file(cluster.get_mount_path(mount_index) / name)
        except OSError:
            unreadable_names.append(name)
    return unreadable_names


def run_case():
    with create_cluster_with_cleanups() as (cluster, cleanups):
        lun_directory = tempfile.mkdtemp(prefix="arenafs-luns-")
        cleanups.callback(os.rmdir, lun_directory)
        disk = mount_lun_file_system(cluster, cleanups, lun_directory)
        cluster.start(mounts=2, size="8G", data_dir=lun_directory)
        contents = {f"frame-{index:03}": os.urandom(FILE_SIZE) for index in range(FILE_COUNT)}
        names = list(contents)
        for name, data in contents.items():
            write_file(cluster.get_mount_path(0) / name, data)
        cluster.stop()
        if IS_CONTROL:
            config_path = cluster.directory / "arenafs.toml"
            write_file(
                config_path, read_file(config_path).replace(b'B" }', b'B", direct_io = true }')
            )
        damaged_name = names[FILE_COUNT * 3 // 4]
        disk.bad_offset = os.pread(disk.backing, 512 * MIB, 0).index(
            contents[damaged_name][8 * KIB:12 * KIB]
        )
        evict_lun_pages(lun_directory)
        cluster.start()

        print("EIO in the first playback:", *list_unreadable_files(cluster, 0, names))
        cluster.run_command("scrub", "run", "--wait", check=False)
        reported_names = [
            finding["path"][1:]
            for finding in cluster.run_json_command("scrub", "findings", check=False)
        ]
        print("findings after a pass:", *reported_names)
        unreadable_names = list_unreadable_files(cluster, 1, names)
        print("EIO on another mount:", *unreadable_names)
    if damaged_name not in unreadable_names:
        raise RuntimeError(f"the bad sector of {damaged_name} had no effect")
    assert_correct(not set(unreadable_names) - set(reported_names))


if __name__ == "__main__":
    run_and_exit(run_case)
