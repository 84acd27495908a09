"""`wait-healthy` reports that a replica on a slow link has caught up while it is over a minute
behind. Stopping the other follower then makes mutations give EIO.
"""

import os
import signal
import time

from case_calls import try_call
from case_faults import Proxy
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, run_and_print, start_cluster


def run_case() -> None:
    """--control leaves the link unlimited."""
    with start_cluster(mounts=1, size="256M") as cluster:
        proxy, address = Proxy(), cluster.get_address("metadata-2")
        port = proxy.add_listener(int(address.rpartition(":")[2]))
        config_path = cluster.write_config_variant("proxy.toml", {address: f"127.0.0.1:{port}"})
        for name in ("metadata-0", "metadata-1"):
            cluster.kill(name, signal_number=signal.SIGTERM)
            cluster.start_process(name, config_path)
            cluster.run_command("wait-healthy")
        cluster.run_command("transfer-leadership", "metadata-0")
        if not IS_CONTROL:
            proxy.bytes_per_second = MIB
        mount_path = cluster.get_mount_path(0)
        for _ in range(1800):
            os.setxattr(mount_path, "user.preview", os.urandom(60_000))
        if run_and_print(cluster, "wait-healthy", "--timeout", "10s").returncode != 0:
            proxy.bytes_per_second = None
            run_and_print(cluster, "wait-healthy", check=True)
            return
        print([server["applied_index"] for server in cluster.get_status()["metadata_servers"]])
        cluster.kill("metadata-1", signal_number=signal.SIGTERM)
        start_time = time.monotonic()
        outcome = try_call(os.mkdir, mount_path / "shot")
        print(f"mkdir: {outcome} after {time.monotonic() - start_time:.1f} s")
        assert_correct(outcome == "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
