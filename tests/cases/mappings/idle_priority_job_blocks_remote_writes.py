"""A job of idle priority that has once loaded a file's last page blocks another mount's write to it
for as long as the job waits for a CPU, although it has closed the file and only reads a local one.

PageNotifier::wait_for_readers() has lost its timeout of 1 s, and is_preempted_outside_steps() takes
any "filemap_" frame for a read of this file. N95 names only a thread inside a read of that file's
pages. The control's job does not load the page.
"""

import mmap
import threading

from case_idle_jobs import append_line, is_thread_blocked, start_job
from case_setup import assert_correct, run_and_exit, start_cluster

WRITE_TIMEOUT_SECONDS = 10


def load_last_page(path):
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
        assert data[-1] != 0


def run_case():
    with start_cluster(mounts=2, size="256M", paths=2) as cluster:
        log_path, remote_path = (path / "log" for path in cluster.get_mount_paths())
        append_line(remote_path)
        writer = threading.Thread(target=append_line, args=(remote_path,))
        # Another program keeps the file open.
        with open(log_path, "rb"), start_job(cluster, lambda: load_last_page(log_path)):
            is_blocked = is_thread_blocked(writer, WRITE_TIMEOUT_SECONDS)
        writer.join()
    assert_correct(not is_blocked)


if __name__ == "__main__":
    run_and_exit(run_case)
