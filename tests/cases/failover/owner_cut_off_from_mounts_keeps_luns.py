"""A block server that no mount reaches keeps its LUNs, and writes give EIO (FO1).

Every link between the mounts and block-0 fails. It still reaches the store, so no LUN moves to the
healthy standby. Once the LUNs of block-1 are full, writes fail with half of the volume free.
"""

import os
import time

from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster
from case_storage_loss import get_owners
from tcp_proxy import BLACK_HOLE, FORWARD, ProxyGroup


def run_case():
    """--control also cuts block-0 off from the store."""
    with start_cluster(mounts=2, size="256M", paths=2) as cluster:
        proxies = ProxyGroup(cluster.insert_store_proxies("block-0") if IS_CONTROL else [])
        proxies += cluster.insert_proxies([0, 1]).array[:1]

        proxies.set_policy(BLACK_HOLE)
        start_time, errors = time.monotonic(), []
        try:
            for index in range(40):
                path = cluster.get_mount_path(index % 2) / f"frame-{index}"
                path.write_bytes(os.urandom(4 * MIB))
        except OSError as error:
            errors.append(error.strerror)
        print(f"errors={errors} after {time.monotonic() - start_time:.1f} s, "
              f"free={cluster.get_status()['free_bytes'] // MIB} MiB, "
              f"owners={set(get_owners(cluster).values())}")
        proxies.set_policy(FORWARD)
        assert_correct(not errors)


if __name__ == "__main__":
    run_and_exit(run_case)
