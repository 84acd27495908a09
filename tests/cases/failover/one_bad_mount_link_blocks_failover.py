"""One mount that does not reach block-0 takes it from all mounts, even as the last path (FO1).

Its reports move every LUN to block-1, and keep block-0 unusable. When block-1 loses its storage, no
LUN returns, so a mount with intact links gets EIO although block-0 is healthy.
"""

import os
import time

from case_calls import try_call, write_file
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster
from case_storage_loss import enable_storage_loss, get_owners
from tcp_proxy import BLACK_HOLE, FORWARD, ProxyGroup


def run_case():
    """--control leaves the link intact."""
    with start_cluster(mounts=3, size="512M", paths=2) as cluster:
        cluster.set_timers(failback_delay="1s", operation_timeout="20s")
        flag_path = enable_storage_loss(cluster, "block-1")
        link = ProxyGroup(cluster.insert_proxies([2]).array[:1])
        link.set_policy(FORWARD if IS_CONTROL else BLACK_HOLE)
        for index in range(16):
            write_file(cluster.get_mount_path(2) / f"preview-{index}", os.urandom(MIB))
        time.sleep(4)
        print(f"owners after the link's failure: {set(get_owners(cluster).values())}")

        flag_path.touch()
        start_time = time.monotonic()
        outcome = try_call(write_file, cluster.get_mount_path(0) / "frame", os.urandom(4 * MIB))
        print(f"mount-0: {outcome} after {time.monotonic() - start_time:.1f} s, "
              f"owners={set(get_owners(cluster).values())}")
        flag_path.unlink()
        link.set_policy(FORWARD)
        assert_correct(outcome == "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
