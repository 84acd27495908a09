"""While the log disks stall for 2.5 s in every 6 s, a killed mount is never fenced."""

import contextlib
import fcntl
import os
import threading
import time

from case_faults import enable_log_stalls
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


STALL_SECONDS, RUNNING_SECONDS, TIMEOUT_SECONDS = 2.5, 3.5, 40


def run_case():
    """--control stalls the disks once."""
    with start_cluster(mounts=2, size="256M") as cluster:
        names = cluster.get_names("metadata-")
        stall_directory = enable_log_stalls(cluster, *names)
        path_a, path_b = cluster.get_mount_paths()
        holder = os.open(path_a / "log", os.O_CREAT | os.O_RDWR)
        fcntl.lockf(holder, fcntl.LOCK_EX)
        os.write(holder, b"A")
        waiter = os.open(path_b / "log", os.O_RDWR)
        stopped = threading.Event()

        def stall_disks():
            paths = [stall_directory / str(cluster.get_pid(name)) for name in names]
            while True:
                for path in paths:
                    path.write_text("0\n")
                time.sleep(STALL_SECONDS)
                for path in paths:
                    path.unlink()
                if stopped.wait(RUNNING_SECONDS) or IS_CONTROL:
                    return

        cluster.kill("mount-0")
        injector = threading.Thread(target=stall_disks)
        injector.start()
        start_time, is_locked, mutation_count = time.monotonic(), False, 0
        while not is_locked and time.monotonic() - start_time < TIMEOUT_SECONDS:
            (path_b / f"directory-{mutation_count}").mkdir()
            mutation_count += 1
            with contextlib.suppress(BlockingIOError):
                fcntl.lockf(waiter, fcntl.LOCK_EX | fcntl.LOCK_NB)
                is_locked = True
            time.sleep(0.02)
        print(
            f"after {time.monotonic() - start_time:.1f} s and {mutation_count} successful mkdir "
            f"calls: is_locked={is_locked}, mount-0 is {cluster.get_member('mount-0')['state']}"
        )
        stopped.set()
        injector.join()
        os.close(waiter)
        with contextlib.suppress(OSError):
            os.close(holder)
        assert_correct(is_locked)


if __name__ == "__main__":
    run_and_exit(run_case)
