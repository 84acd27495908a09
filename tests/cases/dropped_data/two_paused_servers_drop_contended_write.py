"""Two of twelve block servers are paused. A mount's append waits 3 s for one and 6 s for the other,
so a second mount's append makes it drop its accepted data although ten servers work (R16, R17).

--control pauses one server.
"""

import os
import subprocess

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from harness import TIMEOUT_SECONDS

PAUSED_COUNT = 1 if IS_CONTROL else 2
DATA = b"frame" * 1000


def run_case() -> None:
    with start_cluster(mounts=2, size="2G", block_servers=12, paths=1) as cluster:
        path, other_path = (mount / "log" for mount in cluster.get_mount_paths())
        path.touch()
        # Started first, because exec would close the writer's descriptor and so commit its data.
        other_writer = cluster.start_child("sh", "-c", 'read line; printf x >> "$0"', other_path,
                                           stdin=subprocess.PIPE)
        assert other_writer.stdin
        # The first grants of an empty volume are on these servers.
        with cluster.pause_processes(*(f"block-{index}" for index in range(PAUSED_COUNT))):
            descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
            os.write(descriptor, DATA)
            other_writer.stdin.close()
            try:
                os.close(descriptor)
            except OSError as error:
                print(f"close: {error}")
            assert other_writer.wait(TIMEOUT_SECONDS) == 0
        contents = other_path.read_bytes()
        print(f"size={len(contents)}")
        assert_correct(contents == DATA + b"x")


if __name__ == "__main__":
    run_and_exit(run_case)
