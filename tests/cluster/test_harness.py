"""Tests of the harness itself."""

import sys
from collections.abc import Callable

from harness import TIMEOUT_SECONDS, Cluster, get_process_state, get_thread_states, wait_until

# posix_spawn keeps the main thread in state D until the child has opened the FIFO.
BLOCKED_PROGRAM = """
import os, threading
threading.Thread(target=threading.Event().wait, daemon=True).start()
os.mkfifo("fifo")
os.posix_spawn("/bin/true", ["true"], {}, file_actions=[
    (os.POSIX_SPAWN_OPEN, 0, "spawned", os.O_CREAT, 0o600),
    (os.POSIX_SPAWN_OPEN, 0, "fifo", os.O_RDONLY, 0)])
os.wait()
"""


def test_pause_with_uninterruptible_main_thread(create_cluster: Callable[..., Cluster]) -> None:
    cluster = create_cluster()
    (cluster.directory / "run").mkdir(parents=True)
    process = cluster.start_child(sys.executable, "-c", BLOCKED_PROGRAM, cwd=cluster.directory)
    (cluster.directory / "run/program.pid").write_text(str(process.pid))
    wait_until((cluster.directory / "spawned").exists, "the child started")
    try:
        wait_until(lambda: get_process_state(process.pid) == "D", "the main thread blocked")
        cluster.pause("program")
        wait_until(lambda: get_thread_states(process.pid) == {"D", "T"}, "the other thread stopped")
    finally:
        cluster.resume("program")
        (cluster.directory / "fifo").write_bytes(b"")
    assert process.wait(TIMEOUT_SECONDS) == 0
