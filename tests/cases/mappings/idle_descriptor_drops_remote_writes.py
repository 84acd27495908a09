"""An idle O_RDWR descriptor on another mount turns an array outage of 15 s into dropped writes
(R17, L20, PG4).

Mount A has read the file once, and makes no further call. B appends. A's poll of the file's size
takes the exclusive page lease, for which the leader revokes B's write lease after 6 s. The
documents allow that to another writer, and to a page load only after 50 s. A `stat`, `open`,
`chmod` or page load on A has the same effect. --control opens the descriptor with O_RDONLY.
"""

import mmap
import os
import time

from case_calls import read_file, try_call
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

OUTAGE_SECONDS = 15
# A poll that comes between a file's commit and the outage spares that file.
FILE_COUNT = 4


def run_case():
    with start_cluster(mounts=2, size="256M", paths=2) as cluster:
        mount_a, mount_b = cluster.get_mount_paths()
        writers, readers = [], []
        for index in range(FILE_COUNT):
            writers.append(os.open(mount_b / f"log{index}", os.O_WRONLY | os.O_CREAT | os.O_APPEND))
            os.write(writers[-1], b"first\n")
            os.fsync(writers[-1])
            readers.append(os.open(mount_a / f"log{index}",
                                   os.O_RDONLY if IS_CONTROL else os.O_RDWR))
            # Before Linux 6.6, a `read` is enough.
            with mmap.mmap(readers[-1], 0, prot=mmap.PROT_READ) as mapping:
                assert mapping[:] == b"first\n"
        for writer in writers:
            os.write(writer, b"second\n")
            os.fsync(writer)
            os.write(writer, b"third\n")
        with cluster.pause_processes(*cluster.get_names("block")):
            time.sleep(OUTAGE_SECONDS)
        outcomes = [(try_call(os.close, writer), read_file(mount_b / f"log{index}"))
                    for index, writer in enumerate(writers)]
        for reader in readers:
            os.close(reader)
        assert not cluster.get_fences()
    print(f"result of close, and contents: {outcomes}")
    assert_correct(set(outcomes) == {("ok", b"first\nsecond\nthird\n")})


if __name__ == "__main__":
    run_and_exit(run_case)
