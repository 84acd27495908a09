"""The file that filled the file system under sparse LUNs cannot be truncated, and deleting it frees
nothing.
"""

import os
import subprocess
import tempfile
import time

from case_calls import write_file
from case_setup import IS_CONTROL, MIB, assert_correct, create_cluster_with_cleanups, run_and_exit


HOST_SIZE = 128 * MIB
# The control's file fits.
FILE_SIZE = 100 * MIB if IS_CONTROL else 140 * MIB


def try_call(description, function):
    try:
        function()
        print(f"{description}: ok", flush=True)
        return True
    except OSError as error:
        print(f"{description}: {error.strerror}", flush=True)
        return False


def run_case():
    with create_cluster_with_cleanups() as (cluster, cleanups):
        lun_directory = tempfile.mkdtemp(prefix="arenafs-luns-")
        cleanups.callback(os.rmdir, lun_directory)
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", f"size={HOST_SIZE}", "tmpfs", lun_directory], check=True
        )
        cleanups.callback(subprocess.run, ["umount", lun_directory])
        cluster.start(mounts=2, size="8G", arena_size="4M", data_dir=lun_directory)
        cluster.set_timers(operation_timeout="5s")

        def print_usage():
            status = cluster.run_json_command("status", check=False)
            host = os.statvfs(lun_directory)
            print(
                "  volume:"
                f" used_mib={(status['capacity_bytes'] - status['free_bytes']) // MIB}"
                f" inode_count={status['inode_count']};"
                f" host: free_mib={host.f_bavail * host.f_frsize // MIB}"
            )

        path = cluster.get_mount_path(0) / "runaway"
        try_call("write and close", lambda: write_file(path, bytes(FILE_SIZE)))
        print_usage()
        try_call("truncate to 0", lambda: os.truncate(path, 0))
        try_call("unlink", lambda: os.unlink(path))
        for _ in range(3):
            time.sleep(10)
            print(
                "`scrub run --wait` exited with"
                f" {cluster.run_command('scrub', 'run', '--wait', check=False).returncode}"
            )
            print_usage()
        is_writable = try_call(
            "write 20 MiB on another mount",
            lambda: write_file(cluster.get_mount_path(1) / "frame", bytes(20 * MIB)),
        )
    assert_correct(is_writable)


if __name__ == "__main__":
    run_and_exit(run_case)
