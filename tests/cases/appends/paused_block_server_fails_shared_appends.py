"""With one block server paused, mounts that append to one log time out in turn, up to EIO."""

import errno
import threading
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

IS_CPU_HEAVY = True


MOUNT_COUNT = 60


def run_case():
    """--control gives each mount its own log."""
    with start_cluster(mounts=MOUNT_COUNT, size="16G") as cluster:
        durations, errors = [], []

        def append_line(index):
            path = cluster.get_mount_path(index) / (f"log-{index}" if IS_CONTROL else "log")
            start_time = time.monotonic()
            try:
                with open(path, "ab", 0) as file:
                    file.write(b"frame finished\n")
            except OSError as error:
                errors.append(errno.errorcode[error.errno])
            durations.append(time.monotonic() - start_time)

        def append_on_all_mounts(description):
            threads = [
                threading.Thread(target=append_line, args=(index,)) for index in range(MOUNT_COUNT)
            ]
            for thread in threads:
                thread.start()
            for thread in threads:
                thread.join()
            print(f"{description}: max={max(durations):.1f} s, errors={errors}")

        append_on_all_mounts("no fault")
        assert not errors
        cluster.pause("block-0")
        append_on_all_mounts("block-0 paused")
        cluster.resume("block-0")
        assert_correct(not errors)


if __name__ == "__main__":
    run_and_exit(run_case)
