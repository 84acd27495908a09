"""After a stall of all log disks, a timed-out linkat and a rename over its name abort the leader.
"""

import contextlib
import errno
import os
import shutil
import threading
import time

from case_faults import enable_log_stalls
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


OPERATION_TIMEOUT_SECONDS = 60


def run_case():
    """--control renames to another name."""
    with start_cluster(mounts=2, size="256M") as cluster:
        names = cluster.get_names("metadata-")
        stall_directory = enable_log_stalls(cluster, *names)
        path_a, path_b = cluster.get_mount_paths()
        (path_b / "frame.tmp").write_bytes(b"from B")
        directory = os.open(path_a, os.O_RDONLY)
        unnamed = os.open(path_a, os.O_TMPFILE | os.O_WRONLY)
        os.write(unnamed, b"from A")
        os.fsync(unnamed)
        time.sleep(3)

        def rename_frame():
            with contextlib.suppress(OSError):
                os.rename(path_b / "frame.tmp", path_b / ("other" if IS_CONTROL else "frame"))

        # Both mounts publish the same frame while every log disk is stalled.
        for name in names:
            (stall_directory / str(cluster.get_pid(name))).write_text("0\n")
        renamer = threading.Timer(OPERATION_TIMEOUT_SECONDS / 2, rename_frame)
        renamer.start()
        try:
            os.link(f"/proc/self/fd/{unnamed}", "frame", dst_dir_fd=directory)
        except OSError as error:
            print(f"linkat failed with {errno.errorcode[error.errno]}")
        with contextlib.suppress(OSError):
            os.close(unnamed)
        time.sleep(2)
        shutil.rmtree(stall_directory)
        renamer.join()
        os.close(directory)
        time.sleep(3)
        failures = [
            f"{name}: {line}"
            for name in names
            for line in cluster.read_log(name).splitlines()
            if "CHECK" in line
        ]
        print(*failures or ["no replica aborted"], sep="\n")
        assert_correct(not failures)


if __name__ == "__main__":
    run_and_exit(run_case)
