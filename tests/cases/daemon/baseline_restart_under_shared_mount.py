"""Before Linux 6.5, a restart leaves the dead mount below the new one (E6, TK7).

As under systemd, the parent mount is shared, and a service has a namespace with a slave of it. Both
must have only the new mount afterwards. The control does not kill the daemon.
"""

import os
import signal
import subprocess
from pathlib import Path

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from harness import wait_until
from takeovers import is_served, list_child_ids, start_daemon, stop_first_mount


def list_rows(process_id: int) -> list[list[str]]:
    """Returns the mount point and the kinds of propagation of each mount."""
    rows = [line.split(" - ")[0].split()
            for line in Path(f"/proc/{process_id}/mountinfo").read_text().splitlines()]
    return sorted([row[4], *(tag.split(":")[0] for tag in row[6:])] for row in rows)


def run_case() -> None:
    os.environ["ARENAFS_BASELINE_KERNEL"] = "1"
    with start_cluster(mounts=2, size="64M") as cluster:
        stop_first_mount(cluster)
        path = cluster.get_mount_path(0)
        are_equal = []
        for propagation in ("--make-rprivate", "--make-rshared"):
            subprocess.run(["mount", propagation, "/"], check=True)
            supervisor = start_daemon(cluster, "--restart")
            service = cluster.start_child("unshare", "--mount", "--propagation", "slave", "sleep",
                                          "1000")
            wait_until(lambda: Path(f"/proc/{service.pid}/comm").read_text() == "sleep\n",
                       "the service has its namespace")
            expected = [list_rows(os.getpid()), list_rows(service.pid)]
            if not IS_CONTROL:
                start_count = cluster.read_log("mount-0").count("] mounted ")
                os.kill(list_child_ids(supervisor.pid)[0], signal.SIGKILL)
                wait_until(lambda: cluster.read_log("mount-0").count("] mounted ") > start_count
                           and is_served(path), "the mount has returned")
            are_equal.append([list_rows(os.getpid()), list_rows(service.pid)] == expected)
            if propagation == "--make-rshared":
                are_equal.append(is_served(Path(f"/proc/{service.pid}/root{path}")))
            for process in (service, supervisor):
                process.terminate()
                process.wait(20)
    print(f"private, shared, the service's access: {are_equal}")
    assert_correct(all(are_equal))


if __name__ == "__main__":
    run_and_exit(run_case)
