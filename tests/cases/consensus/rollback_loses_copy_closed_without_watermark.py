"""copy_file_range, fsync and close succeed while the replicas reach no block server, and a rollback
of two replicas then restores the file's old bytes with no error (P1).
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

from case_replicas import copy_majority, insert_watermark_proxies, roll_back_majority
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from tcp_proxy import BLACK_HOLE, FORWARD

NEW_DATA = b"new frame"


def copy_file(source_path, target_path):
    with open(source_path, "rb", 0) as source, open(target_path, "r+b", 0) as target:
        if IS_CONTROL:
            target.write(source.read())
        else:
            os.copy_file_range(source.fileno(), target.fileno(), len(NEW_DATA))
        os.fsync(target.fileno())


def run_case():
    """--control copies with read and write."""
    with start_cluster(mounts=2, size="64M") as cluster:
        cluster.kill("scrubber-0", signal_number=signal.SIGTERM)
        a, b = cluster.get_mount_paths()
        proxies = insert_watermark_proxies(cluster)
        (a / "source").write_bytes(NEW_DATA)
        (a / "frame").write_bytes(b"old frame")
        proxies.set_policy(BLACK_HOLE)
        copy_majority(cluster)
        with ThreadPoolExecutor() as executor:
            copy = executor.submit(copy_file, a / "source", a / "frame")
            if not wait([copy], timeout=5).done:
                print("the copy waits for the watermark")
                proxies.set_policy(FORWARD)
            copy.result()
        roll_back_majority(cluster)
        proxies.set_policy(FORWARD)
        # The intact replica takes longer to boot.
        time.sleep(3)
        cluster.start_process(cluster.get_names("metadata-")[2])
        cluster.wait_until_writable(1)
        contents = (b / "frame").read_bytes()
        print(f"contents={contents}")
        assert_correct(contents == NEW_DATA)


if __name__ == "__main__":
    run_and_exit(run_case)
