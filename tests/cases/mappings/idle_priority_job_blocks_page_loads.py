"""A job of idle priority that has once set a file's time blocks every page load of that file on its
mount after another mount's append, for as long as the job waits for a CPU in a local read (D6, D1).

PageCache::wait_for_stable_size() waits for the caller of the last SETATTR until operation_timeout,
and is_preempted_outside_steps() takes any "filemap_" frame for a step on this file. Nobody has the
file open meanwhile. The control's job does not set the time.
"""

import os
import threading

from case_calls import read_by_sendfile
from case_idle_jobs import append_line, is_thread_blocked, start_job
from case_setup import assert_correct, run_and_exit, start_cluster

READ_TIMEOUT_SECONDS = 15


def load_file(path):
    with open(path, "rb") as file:
        print(f"sendfile returned {read_by_sendfile(file.fileno())}")


def run_case():
    with start_cluster(mounts=2, size="256M", paths=2) as cluster:
        log_path, remote_path = (path / "log" for path in cluster.get_mount_paths())
        append_line(remote_path)
        reader = threading.Thread(target=load_file, args=(log_path,))
        with start_job(cluster, lambda: os.utime(log_path)):
            append_line(remote_path)
            is_blocked = is_thread_blocked(reader, READ_TIMEOUT_SECONDS)
        reader.join()
    assert_correct(not is_blocked)


if __name__ == "__main__":
    run_and_exit(run_case)
