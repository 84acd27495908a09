"""A read that waits for a dead block server ignores SIGKILL until operation_timeout (N35).

A handled signal must not end such a read, even if /proc does not show the reader's status.
"""

import signal
import subprocess
import sys
import time

from case_setup import assert_correct, run_and_exit, start_cluster
from harness import TIMEOUT_SECONDS
from scenarios.killed_reader import ignores_sigkill

# os.read() would repeat the call after EINTR.
READER_PROGRAM = """
import ctypes, os, signal, sys
signal.signal(signal.SIGUSR1, lambda *_: None)
descriptor = os.open(sys.argv[1], os.O_RDONLY | os.O_DIRECT)
buffer = ctypes.create_string_buffer(64)
print(flush=True)
print(ctypes.CDLL(None).read(descriptor, buffer, len(buffer)), buffer.value.decode())
"""


def run_case() -> None:
    with start_cluster(mounts=2, block_servers=1, size="64M") as cluster:
        (cluster.get_mount_path(0) / "frame").write_text("pixels")
        cluster.kill("block-0")
        readers = [cluster.start_child(sys.executable, "-c", READER_PROGRAM,
                                       cluster.get_mount_path(1) / "frame", stdout=subprocess.PIPE)
                   for _ in range(4)]
        for reader in readers:
            reader.stdout.readline()
        killed_readers, other_readers = readers[:2], readers[2:]
        # The kernel removes this mount when the reader exits.
        subprocess.run(["mount", "--bind", "/dev/null", f"/proc/{other_readers[0].pid}/status"],
                       check=True)
        time.sleep(1)
        # After this signal, the kernel sends no second INTERRUPT for SIGKILL.
        for reader in readers[1:]:
            reader.send_signal(signal.SIGUSR1)
        time.sleep(1)
        is_ignored = any(map(ignores_sigkill, killed_readers))
        cluster.start()
        outputs = [reader.communicate(timeout=TIMEOUT_SECONDS)[0] for reader in other_readers]
        print(f"{is_ignored=} {outputs=}")
        assert_correct(not is_ignored)
        assert_correct(outputs == ["6 pixels\n"] * 2)


if __name__ == "__main__":
    run_and_exit(run_case)
