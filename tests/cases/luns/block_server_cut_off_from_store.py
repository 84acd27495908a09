"""A block server that reaches no replica receives grants and passes wait-healthy."""

import errno
import os
import signal
import threading
import time

import tcp_proxy
from case_faults import create_proxies
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


def run_case():
    """--control kills the block server instead of partitioning it."""
    with start_cluster(mounts=3, size="2G") as cluster:
        proxies, config_path = create_proxies(cluster, "metadata-")
        cluster.kill("block-0", signal_number=signal.SIGTERM)
        cluster.start_process("block-0", config_path)
        cluster.run_command("wait-healthy")
        time.sleep(1)
        group = tcp_proxy.ProxyGroup(proxies.values())
        if IS_CONTROL:
            cluster.kill("block-0")
        else:
            group.set_policy(tcp_proxy.BLACK_HOLE)
        durations, errors, data = [], [], os.urandom(20 << 20)
        deadline = time.monotonic() + 25

        def write_frames(index):
            while time.monotonic() < deadline:
                start_time = time.monotonic()
                try:
                    (cluster.get_mount_path(index) / f"frame-{index}").write_bytes(data)
                except OSError as error:
                    errors.append(errno.errorcode[error.errno])
                durations.append(time.monotonic() - start_time)
                time.sleep(0.2)

        threads = [threading.Thread(target=write_frames, args=(index,)) for index in range(3)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        print(
            f"{len(durations)} frames, errors={errors}, max={max(durations):.1f} s, "
            f"{sum(duration > 2 for duration in durations)} over 2 s"
        )
        exit_code = cluster.run_command("wait-healthy", "--timeout", "3s", check=False).returncode
        print(f"wait-healthy: exit_code={exit_code}")
        print(
            [
                (server["name"], server["state"], server["problem"])
                for server in cluster.get_status()["block_servers"]
            ]
        )
        group.set_policy(tcp_proxy.FORWARD)
        assert_correct(not errors)
        assert_correct(exit_code != 0)


if __name__ == "__main__":
    run_and_exit(run_case)
