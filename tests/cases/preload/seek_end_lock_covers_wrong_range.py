"""With the preload library, a lock relative to SEEK_END covers the wrong bytes (D10, D1, PL1).

The kernel resolves SEEK_END by its own size of the file, which lacks the writes of a write log. A
process locks the record that it has just written, and another process gets a lock on it too.
"""

import fcntl
import subprocess

from case_calls import try_call
from case_preload import make_python_command
from case_setup import assert_correct, run_and_exit, start_cluster

OPEN_BUG = "G6"
RECORD_SIZE = 100
RECORD_COUNT = 1000
WRITER_SOURCE = f"""
import fcntl, os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
for _ in range({RECORD_COUNT}):
    os.write(descriptor, bytes({RECORD_SIZE}))
fcntl.lockf(descriptor, fcntl.LOCK_EX, {RECORD_SIZE}, -{RECORD_SIZE}, os.SEEK_END)
print("locked", flush=True)
sys.stdin.read()
"""


def lock_last_record(cluster, name):
    command = make_python_command(WRITER_SOURCE, cluster.get_mount_path(0) / name)
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as writer:
        assert writer.stdout.readline() == b"locked\n"
        with open(cluster.get_mount_path(1) / name, "r+b") as file:
            return try_call(fcntl.lockf, file, fcntl.LOCK_EX | fcntl.LOCK_NB, RECORD_SIZE,
                            (RECORD_COUNT - 1) * RECORD_SIZE)


def run_case():
    with start_cluster(mounts=2, size="1G", paths=2) as cluster:
        results = [lock_last_record(cluster, f"index-{number}") for number in range(5)]
    print(f"second exclusive lock on the last record: {results}")
    assert_correct("ok" not in results)


if __name__ == "__main__":
    run_and_exit(run_case)
