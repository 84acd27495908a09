"""After an outage of the array, one block server stays down. A page fault on its data then waits
without a timeout, and so do the calls that need its page.
"""

import signal
import subprocess
import sys
import time

from case_setup import MIB, BugReproduced, assert_correct, run_and_exit, start_cluster

OUTAGE_SECONDS = 9
# The first page is a hole, so no cache of the mount has the last one.
READER = """
import mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
print(mapping[0], flush=True)
input()
print(mapping[-1])
"""


def run_case() -> None:
    with start_cluster(mounts=2, size="64M") as cluster:
        cluster.set_timers(operation_timeout="3s", store_epoch_lease="6s")
        path, writer_path = (mount / "frame" for mount in cluster.get_mount_paths())
        with open(writer_path, "wb") as file:
            file.seek(256 * MIB)
            file.write(b"x")
        lun_id = cluster.run_json_command("info", path)["extents"][0]["lun_id"]
        owner, other = f"block-{lun_id % 2}", f"block-{1 - lun_id % 2}"
        reader = cluster.start_child(sys.executable, "-c", READER, path,
                                     stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert reader.stdout.readline() == "0\n"
        with cluster.pause_processes(owner):
            with cluster.pause_processes(other):
                time.sleep(OUTAGE_SECONDS)
                print(file=reader.stdin, flush=True)
            try:
                assert_correct(reader.wait(40) == -signal.SIGBUS)
            except subprocess.TimeoutExpired:
                raise BugReproduced


if __name__ == "__main__":
    run_and_exit(run_case)
