"""link gives ENOENT for a name that B has linked while A removed the file's first name (P2).

The LOOKUP of the new name starts before that removal returns, and is answered afterwards, so the
kernel discards its link count. --control starts it after the removal has returned.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor, wait
from functools import partial

from case_calls import try_call
from case_setup import IS_CONTROL, TRIGGER_NOT_REACHED, assert_correct, run_and_exit, start_cluster
from tcp_proxy import FORWARD, HOLD, Direction

# The time in which a call on A reaches the proxy.
SEND_SECONDS = 0.3


def run_case() -> None:
    with start_cluster(mounts=2, size="64M") as cluster, ThreadPoolExecutor(2) as executor:
        replica_names = cluster.get_names("metadata-")
        cluster.enable_disk_stalls(*replica_names)
        store = cluster.insert_proxies([0]).store
        a, b = cluster.get_mount_paths()
        for name in ("first", "second"):
            (a / name).mkdir()
        # With fs.protected_hardlinks, link reads the attributes of a regular file once more.
        os.mkfifo(a / "first/frame")
        # Keeps the inode in A's kernel without an OPEN.
        descriptor = os.open(a / "first/frame", os.O_PATH)
        directory = os.open(a / "second", os.O_DIRECTORY)
        link = partial(os.link, src_dir_fd=directory, dst_dir_fd=directory)
        try:
            (a / "first/frame").stat()
            store.set_policy(HOLD)
            removal = executor.submit(os.unlink, a / "first/frame")
            time.sleep(SEND_SECONDS)
            os.link(b / "first/frame", b / "second/frame")
            # The removal waits for its commit, while A regains its cache lease.
            with cluster.stall_disks(*replica_names, is_call_required=False):
                store.set_policy(FORWARD)
                for _ in range(2):
                    time.sleep(SEND_SECONDS)
                    os.fstat(directory)
                if not IS_CONTROL:
                    store.set_policy(HOLD, Direction.REQUESTS)
                    outcome = executor.submit(try_call, link, "frame", "copy")
                    time.sleep(SEND_SECONDS)
            is_reached = bool(wait([removal], timeout=2).done)
            store.set_policy(FORWARD)
            removal.result()
            result = try_call(link, "frame", "copy") if IS_CONTROL else outcome.result()
        finally:
            store.set_policy(FORWARD)
            os.close(descriptor)
            os.close(directory)
    print(f"link: {result}")
    assert_correct(result == "ok")
    if not is_reached:
        raise SystemExit(TRIGGER_NOT_REACHED)


if __name__ == "__main__":
    run_and_exit(run_case)
