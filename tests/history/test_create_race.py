"""`open(O_CREAT)` races with another mount that creates the same name."""

import errno
import os
import threading
from collections import Counter
from contextlib import suppress

from harness import Cluster


def test_create_that_loses_to_a_symbolic_link_fails_with_eloop(cluster: Cluster) -> None:
    """The kernel retries ESTALE once, and the retry can lose to the next link."""
    local_path, remote_path = (path / "name" for path in cluster.get_mount_paths())
    is_stopped = threading.Event()

    def create_and_remove_links() -> None:
        while not is_stopped.is_set():
            with suppress(FileExistsError):
                remote_path.symlink_to("target")
            remote_path.unlink()

    result_counts: Counter[str] = Counter()
    thread = threading.Thread(target=create_and_remove_links)
    thread.start()
    try:
        for _ in range(2000):
            try:
                os.close(os.open(local_path, os.O_WRONLY | os.O_CREAT | os.O_NOFOLLOW))
                result_counts["ok"] += 1
            except OSError as error:
                result_counts[errno.errorcode[error.errno]] += 1
    finally:
        is_stopped.set()
        thread.join()
    assert result_counts.keys() <= {"ok", "ELOOP"}, result_counts
