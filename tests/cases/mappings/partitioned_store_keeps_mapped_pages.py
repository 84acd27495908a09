"""A mapping stays readable after the replicas have been cut off from every block server for so long
that a restore can have replaced them. The access must wait, and survive the partition.
"""

import select
import subprocess
import sys
import time

from case_calls import write_file
from case_replicas import insert_watermark_proxies
from case_setup import assert_correct, run_and_exit, start_cluster
from tcp_proxy import BLACK_HOLE, FORWARD

# The store epoch lease, for which a restore waits, the lag of a mapping, and a margin.
PARTITION_SECONDS = 6 + 1 + 2
READER = """
import mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
mapping[-1] = 1
print(mapping[:3].decode(), flush=True)
input()
print(mapping[:3].decode(), flush=True)
mapping.flush()
"""


def run_case() -> None:
    with start_cluster(mounts=1, size="64M") as cluster:
        cluster.set_timers(store_epoch_lease="6s")
        path = cluster.get_mount_path(0) / "frame"
        proxies = insert_watermark_proxies(cluster)
        write_file(path, b"old" + bytes(65536))
        reader = cluster.start_child(sys.executable, "-c", READER, path,
                                     stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert reader.stdout is not None and reader.stdout.readline() == "old\n"
        proxies.set_policy(BLACK_HOLE)
        time.sleep(PARTITION_SECONDS)
        print(file=reader.stdin, flush=True)
        has_answered = bool(select.select([reader.stdout], [], [], 2)[0])
        proxies.set_policy(FORWARD)
        output = reader.communicate(timeout=60)[0]
        print(f"{has_answered=} {output=} exit_code={reader.returncode}")
        assert_correct(not has_answered)
        assert_correct((output, reader.returncode, path.read_bytes()[-1]) == ("old\n", 0, 1))


if __name__ == "__main__":
    run_and_exit(run_case)
