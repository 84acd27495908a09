"""A leader that no mount reaches keeps leading if a scrubber reaches it."""

import errno
import signal
import time

import tcp_proxy
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


def run_case():
    """--control stops the scrubber first."""
    with start_cluster(mounts=1, size="256M") as cluster:
        leader = cluster.get_leader()
        address = cluster.get_address(leader)
        proxy = tcp_proxy.Proxy(tcp_proxy.ProxyLoop(), address)
        config_path = cluster.write_config_variant(
            "proxy.toml", {f'"{address}"': f'"{proxy.address}"'}
        )
        cluster.kill("mount-0", signal_number=signal.SIGTERM)
        cluster.start_process("mount-0", config_path)
        cluster.start()
        if IS_CONTROL:
            cluster.kill(*cluster.get_names("scrubber-"), signal_number=signal.SIGTERM)
        assert cluster.get_leader() == leader, "the leader changed during the set-up"
        proxy.set_policy(tcp_proxy.BLACK_HOLE)
        time.sleep(15)
        try:
            (cluster.get_mount_path(0) / "directory").mkdir()
            outcome = "succeeded"
        except OSError as error:
            outcome = f"failed with {errno.errorcode[error.errno]}"
        print(f"after 15 s, mkdir {outcome}; leader: {leader}, then {cluster.get_leader()}")
        print([(event["member"], event["cause"]) for event in cluster.get_events()])
        proxy.set_policy(tcp_proxy.FORWARD)
        assert_correct(outcome == "succeeded")


if __name__ == "__main__":
    run_and_exit(run_case)
