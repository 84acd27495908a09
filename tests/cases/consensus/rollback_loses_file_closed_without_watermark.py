"""A close succeeds while the replicas reach no block server, and a rollback of two replicas then
loses the file (P1).
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

from case_calls import list_unreadable_files
from case_replicas import copy_majority, insert_watermark_proxies, roll_back_majority
from case_setup import assert_correct, run_and_exit, start_cluster
from tcp_proxy import BLACK_HOLE, FORWARD


def run_case() -> None:
    with start_cluster(mounts=2, size="64M") as cluster:
        cluster.kill("scrubber-0", signal_number=signal.SIGTERM)
        a, b = cluster.get_mount_paths()
        proxies = insert_watermark_proxies(cluster)
        (a / "first").write_bytes(b"obtains a grant")
        file = open(a / "frame", "wb")
        file.write(b"confirmed")
        proxies.set_policy(BLACK_HOLE)
        copy_majority(cluster)
        with ThreadPoolExecutor() as executor:
            write = executor.submit(file.close)
            if not wait([write], timeout=3).done:
                print("the close waits for the watermark")
                proxies.set_policy(FORWARD)
            write.result()
        roll_back_majority(cluster)
        # The intact replica takes longer to boot.
        time.sleep(2)
        cluster.start_process(cluster.get_names("metadata-")[2])
        cluster.wait_until_writable(1)
        failures = list_unreadable_files(b, {"frame": b"confirmed"})
        print(f"lost files: {failures}")
        assert_correct(not failures)


if __name__ == "__main__":
    run_and_exit(run_case)
