"""After an outage of the array, one block server stays down. A page fault on its data then waits
without a timeout, and so do the calls that need its page (R16, R20).
"""

import signal
import subprocess
import sys
import time

from array_outage_kills_mapped_readers import READER
from case_calls import write_file
from case_setup import run_and_exit, start_cluster

OUTAGE_SECONDS = 9


def run_case() -> bool:
    with start_cluster(mounts=1, size="64M") as cluster:
        cluster.set_timers(operation_timeout="3s")
        path = cluster.get_mount_path(0) / "frame"
        write_file(path, b"old" + bytes(65536))
        lun_id = cluster.run_json_command("info", path)["extents"][0]["lun_id"]
        owner, other = f"block-{lun_id % 2}", f"block-{1 - lun_id % 2}"
        reader = cluster.start_child(sys.executable, "-c", READER, path,
                                     stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert reader.stdout.readline() == "old\n"
        with cluster.pause_processes(owner):
            with cluster.pause_processes(other):
                time.sleep(OUTAGE_SECONDS)
            try:
                return reader.wait(40) != -signal.SIGBUS
            except subprocess.TimeoutExpired:
                return True


if __name__ == "__main__":
    run_and_exit(run_case)
