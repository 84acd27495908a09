"""A leader that no block server reaches keeps leading, so every write fails while status shows no
problem (P5).
"""

import errno
import os
import signal
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from tcp_proxy import BLACK_HOLE, FORWARD, Proxy, ProxyLoop


def run_case():
    """--control has the same partition, and transfers the leadership by hand."""
    with start_cluster(mounts=1, size="1G") as cluster:
        leader = cluster.get_leader()
        address = cluster.get_address(leader)
        proxy = Proxy(ProxyLoop(), address)
        config_path = cluster.write_config_variant(
            "proxy.toml", {f'"{address}"': f'"{proxy.address}"'}
        )
        for name in cluster.get_names("block-"):
            cluster.kill(name, signal_number=signal.SIGTERM)
            cluster.start_process(name, config_path)
        cluster.run_command("wait-healthy")
        assert cluster.get_leader() == leader, "the leader changed during the set-up"

        # The block servers still reach both followers, and the mount reaches every server.
        proxy.set_policy(BLACK_HOLE)
        time.sleep(1)
        if IS_CONTROL:
            cluster.run_command("transfer-leadership")
        start_time = time.monotonic()
        try:
            (cluster.get_mount_path(0) / "frame").write_bytes(os.urandom(1 << 20))
            outcome = "succeeded"
        except OSError as error:
            outcome = f"failed with {errno.errorcode[error.errno]}"
        print(f"the write {outcome} after {time.monotonic() - start_time:.1f} s")
        status = cluster.get_status()
        print(
            [
                (server["name"], server["state"], server["problem"])
                for server in status["metadata_servers"] + status["block_servers"]
            ]
        )
        print(
            "wait-healthy: exit code",
            cluster.run_command("wait-healthy", "--timeout", "3s", check=False).returncode,
        )
        proxy.set_policy(FORWARD)
        assert_correct(outcome == "succeeded")


if __name__ == "__main__":
    run_and_exit(run_case)
