"""A mount with a 300 ms round trip never obtains the write lease of a stuck holder."""

import contextlib
import signal
import subprocess
import time

import tcp_proxy
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


TIMEOUT_SECONDS = 45


def restart_behind_proxies(cluster, loop, name, prefix):
    proxies = {
        address: tcp_proxy.Proxy(loop, address)
        for address in map(cluster.get_address, cluster.get_names(prefix))
    }
    config_path = cluster.write_config_variant(
        f"{name}.toml", {f'"{address}"': f'"{proxy.address}"' for address, proxy in proxies.items()}
    )
    cluster.kill(name, signal_number=signal.SIGTERM)
    cluster.start_process(name, config_path)
    cluster.start()
    return tcp_proxy.ProxyGroup(proxies.values())


def run_case():
    """--control has a round trip of 200 ms."""
    with start_cluster(mounts=2, size="512M") as cluster:
        loop = tcp_proxy.ProxyLoop()
        array_links = restart_behind_proxies(cluster, loop, "mount-0", "block-")
        store_links = restart_behind_proxies(cluster, loop, "mount-1", "metadata-")
        path_a, path_b = [path / "log" for path in cluster.get_mount_paths()]
        path_a.write_bytes(b"first\n")
        array_links.set_policy(tcp_proxy.BLACK_HOLE)
        store_links.set_policy(tcp_proxy.Policy(delay_seconds=0.1 if IS_CONTROL else 0.15))
        cluster.start_child("sh", "-c", 'echo A >>"$0"', path_a, stderr=subprocess.DEVNULL)
        time.sleep(0.5)
        start_time = time.monotonic()
        waiter = cluster.start_child("sh", "-c", 'echo B >>"$0"', path_b)
        with contextlib.suppress(subprocess.TimeoutExpired):
            waiter.wait(TIMEOUT_SECONDS)
        exit_code = waiter.poll()
        print(f"B's append: exit_code={exit_code} after {time.monotonic() - start_time:.1f} s")
        array_links.set_policy(tcp_proxy.FORWARD)
        store_links.set_policy(tcp_proxy.FORWARD)
        time.sleep(3)
        assert_correct(exit_code == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
