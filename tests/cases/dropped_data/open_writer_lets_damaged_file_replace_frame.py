"""While a later handle is open, another mount renames a file with an unreported loss (DD4).

A fence drops a write, and its program sees no error. A later handle on that mount writes another
range and stays open. Each commit clears the store's mark. Unless the mount restores it, another
mount replaces a good frame with the file. --control closes the handle first.
"""

import contextlib
import os

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from harness import wait_until
from scenarios.later_writes import PART_SIZE, fails_with_eio
from tcp_proxy import FORWARD, HOLD


def is_marked(path):
    link_path = path.with_name("probe")
    link_path.unlink(missing_ok=True)
    return fails_with_eio(os.link, path, link_path)


def run_case():
    with start_cluster(mounts=2, size="256M") as cluster:
        network = cluster.insert_proxies([0])
        path, remote_path = (mount / "frame.tmp" for mount in cluster.get_mount_paths())
        frame_path = remote_path.with_name("frame")
        frame_path.write_bytes(b"good frame")
        path.write_bytes(b"s" * PART_SIZE)
        descriptor = os.open(path, os.O_WRONLY)
        network.array.set_policy(HOLD)
        os.pwrite(descriptor, b"d" * PART_SIZE, PART_SIZE)
        cluster.run_command("fence", "mount-0")
        network.array.set_policy(FORWARD)
        cluster.wait_until_writable(0)
        assert fails_with_eio(os.close, descriptor)
        assert fails_with_eio(os.rename, remote_path, frame_path)

        with open(path, "r+b", 0) as writer:
            os.pwrite(writer.fileno(), b"x" * PART_SIZE, 2 * PART_SIZE)
            wait_until(lambda: remote_path.stat().st_size == 3 * PART_SIZE, "the write committed")
            if IS_CONTROL:
                writer.close()
            # The mark follows the commit by one round trip.
            with contextlib.suppress(AssertionError):
                wait_until(lambda: is_marked(remote_path), "the mark was restored", timeout=20)
            is_refused = fails_with_eio(os.rename, remote_path, frame_path)
        print(f"is_refused={is_refused} zero_count={frame_path.read_bytes().count(0)}")
        assert_correct(is_refused)


if __name__ == "__main__":
    run_and_exit(run_case)
