"""link gives ENOENT for a name that B has linked while A removed the file's first name (P2).

--control calls link after that removal has returned.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from case_calls import try_call
from case_setup import IS_CONTROL, TRIGGER_NOT_REACHED, assert_correct, run_and_exit, start_cluster
from tcp_proxy import Policy

DELAY_SECONDS = 0.2
# A would cache the listing of a smaller directory, and rightly report the name as absent while B's
# link waits for the recall. The lookup must reach the store.
ENTRY_COUNT = 300


def run_case() -> None:
    with start_cluster(mounts=2, size="64M") as cluster, ThreadPoolExecutor(2) as executor:
        network = cluster.insert_proxies([0])
        a, b = cluster.get_mount_paths()
        for name in ("first", "second"):
            (a / name).mkdir()
        for index in range(ENTRY_COUNT):
            os.mkfifo(b / f"second/{index}")
        # With fs.protected_hardlinks, link reads the attributes of a regular file once more.
        os.mkfifo(a / "first/frame")
        # Keeps the inode in A's kernel without an OPEN.
        descriptor = os.open(a / "first/frame", os.O_PATH)
        directory = os.open(a / "second", os.O_DIRECTORY)
        link = partial(os.link, src_dir_fd=directory, dst_dir_fd=directory)
        try:
            for path in (a / "first/frame", a / "second", b / "first/frame"):
                path.stat()
            network.store.set_policy(Policy(delay_seconds=DELAY_SECONDS))
            removal = executor.submit(os.unlink, a / "first/frame")
            time.sleep(DELAY_SECONDS / 4)
            remote_link = executor.submit(try_call, os.link, b / "first/frame", b / "second/frame")
            time.sleep(DELAY_SECONDS / 2)
            if IS_CONTROL:
                removal.result()
            outcome = try_call(link, "frame", "copy")
            removal.result()
        finally:
            os.close(descriptor)
            os.close(directory)
        if remote_link.result() != "ok":
            raise SystemExit(TRIGGER_NOT_REACHED)
    print(f"link: {outcome}")
    assert_correct(outcome == "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
