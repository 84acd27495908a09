"""A read that waits for a dead block server ignores SIGKILL until operation_timeout (N35)."""

import subprocess
import time

from case_setup import run_and_exit, start_cluster
from harness import TIMEOUT_SECONDS

# Half of operation_timeout.
EXIT_TIMEOUT_SECONDS = 30


def run_case() -> bool:
    with start_cluster(mounts=2, block_servers=1, size="64M") as cluster:
        (cluster.get_mount_path(0) / "frame").write_text("pixels")
        cluster.kill("block-0")
        killed_reader, other_reader = (
            cluster.start_child("dd", f"if={cluster.get_mount_path(1)}/frame", "iflag=direct",
                                stdout=subprocess.PIPE) for _ in range(2))
        time.sleep(1)
        assert killed_reader.poll() is None
        killed_reader.kill()
        try:
            killed_reader.wait(EXIT_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            return True
        finally:
            cluster.start()
        return bool(other_reader.communicate(timeout=TIMEOUT_SECONDS)[0] != "pixels")


if __name__ == "__main__":
    run_and_exit(run_case)
