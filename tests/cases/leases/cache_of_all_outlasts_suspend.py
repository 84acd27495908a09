"""With kernel_cache = "all", A finds a file that B removed while A was paused (P2).

The kernel's timeouts do not advance during a suspend, which libreply_pause.so imitates. --control
leaves the key out.
"""

import threading
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


def run_case():
    with start_cluster(mounts=2, size="64M") as cluster:
        if not IS_CONTROL:
            cluster.add_config_table("mount", kernel_cache="all")
        cluster.preload_library("libreply_pause.so", ["mount-0"], ARENAFS_EXTEND_TIMEOUTS="1")
        a, b = cluster.get_mount_paths()
        (b / "frame").touch()
        for _ in range(200):
            (a / "frame").stat()
            time.sleep(0.01)
        cluster.pause("mount-0")
        (b / "frame").unlink()
        # After a suspend, a caller can run before the daemon.
        timer = threading.Timer(0.2, cluster.resume, ["mount-0"])
        timer.start()
        is_found = (a / "frame").exists()
        timer.join()
    print(f"the removed file exists: {is_found}")
    assert_correct(not is_found)


if __name__ == "__main__":
    run_and_exit(run_case)
