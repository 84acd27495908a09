"""A write that waits for a dead block server ignores SIGKILL until operation_timeout (N35)."""

import time

from case_setup import assert_correct, run_and_exit, start_cluster
from scenarios.killed_reader import ignores_sigkill


def run_case() -> None:
    with start_cluster(mounts=1, block_servers=1, size="64M") as cluster:
        path = cluster.get_mount_path(0) / "frame"
        path.write_text("pixels")
        cluster.kill("block-0")
        writer = cluster.start_child("dd", "if=/dev/urandom", f"of={path}", "count=1",
                                     "conv=notrunc,fsync")
        time.sleep(1)
        is_ignored = ignores_sigkill(writer)
        cluster.start()
        assert_correct(not is_ignored)


if __name__ == "__main__":
    run_and_exit(run_case)
