"""Five of twelve block servers are paused. A small write tries them one after the other and doubles
its timeout for each, so `close` gives EIO although seven servers work (R16).

--control pauses one server.
"""

import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

SERVER_COUNT = 12
PAUSED_COUNT = 1 if IS_CONTROL else 5
DATA = b"frame" * 1000


def run_case() -> None:
    with start_cluster(mounts=1, size="2G", block_servers=SERVER_COUNT, paths=1) as cluster:
        path = cluster.get_mount_path(0) / "frame"
        # The first grants of an empty volume are on these servers.
        with cluster.pause_processes(*(f"block-{index}" for index in range(PAUSED_COUNT))):
            start_time = time.monotonic()
            error = None
            try:
                path.write_bytes(DATA)
            except OSError as write_error:
                error = write_error
            print(f"{error=} duration={time.monotonic() - start_time:.1f}")
        assert_correct(error is None and path.read_bytes() == DATA)


if __name__ == "__main__":
    run_and_exit(run_case)
