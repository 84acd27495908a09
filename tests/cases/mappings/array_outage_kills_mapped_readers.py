"""A program that runs from the volume gets SIGBUS in a long outage of the whole array, although its
pages were resident (N208). So does the reader of a mapping, whose wait only a fatal signal may end.
The control leaves the block servers running.
"""

import shutil
import signal
import subprocess
import sys
import time

from case_calls import write_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

OUTAGE_SECONDS = 15
# Reads the mapping through a page fault, or through a system call that has a pointer into it.
READER = """
import mmap, os, select, signal, sys
signal.signal(signal.SIGALRM, lambda *_: None)
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
read_end, write_end = os.pipe()
print(mapping[:3].decode(), flush=True)
signal.setitimer(signal.ITIMER_REAL, 1, 1)
while not select.select([sys.stdin], [], [], 0.1)[0]:
    os.write(write_end, memoryview(mapping)[:3] if sys.argv[1].endswith("call") else mapping[:3])
    assert os.read(read_end, 3) == b"old"
# The interpreter removes the handler before it exits.
signal.setitimer(signal.ITIMER_REAL, 0)
"""


def run_case() -> None:
    with start_cluster(mounts=1, size="64M") as cluster:
        def start_reader(name: str) -> subprocess.Popen[str]:
            path = cluster.get_mount_path(0) / name
            write_file(path, b"old" + bytes(65536))
            reader = cluster.start_child(sys.executable, "-c", READER, path,
                                         stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            assert reader.stdout.readline() == "old\n"
            return reader

        cluster.set_timers(operation_timeout="3s", store_epoch_lease="6s")
        path = shutil.copy("/bin/dash", cluster.get_mount_path(0) / "dash")
        process = cluster.start_child(path, "-c", "while :; do sleep 0.1; done")
        killed_reader, *readers = map(start_reader, ("killed", "fault", "call"))
        time.sleep(1)
        names = [] if IS_CONTROL else cluster.get_names("block-")
        with cluster.pause_processes(*names):
            time.sleep(OUTAGE_SECONDS)
            killed_reader.kill()
            killed_reader.wait(30)
        for reader in readers:
            reader.communicate(timeout=30)
        exit_codes = [child.poll() for child in (process, killed_reader, *readers)]
        print(f"{exit_codes=}")
        assert_correct(exit_codes == [None, -signal.SIGKILL, 0, 0])


if __name__ == "__main__":
    run_and_exit(run_case)
