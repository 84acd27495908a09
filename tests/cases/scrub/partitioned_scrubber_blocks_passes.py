"""One scrubber that reaches the store but not the array stops all passes, although a second
scrubber is healthy (P4).
"""

import os
import signal
import subprocess
import time

import tcp_proxy
from case_calls import read_file, write_file
from case_setup import (ARENAFS, IS_CONTROL, MIB, assert_correct, create_cluster_with_cleanups,
                        run_and_exit)


TIMEOUT_SECONDS = 75


def start_scrubber(cluster, cleanups, name, config_name):
    process = subprocess.Popen(
        [ARENAFS, "scrubber", "--config", config_name, "--name", name],
        cwd=cluster.directory,
        stderr=subprocess.DEVNULL,
    )
    cleanups.callback(process.wait)
    cleanups.callback(process.kill)
    while name not in cluster.run_json_command("scrub", "status", check=False)["scrubbers"]:
        if process.poll() is not None:
            raise RuntimeError(f"{name} exited with {process.returncode}")
        time.sleep(0.1)


def run_case():
    with create_cluster_with_cleanups() as (cluster, cleanups):
        cluster.start(mounts=1, size="256M")
        write_file(cluster.get_mount_path(0) / "frame", os.urandom(MIB))
        extent = cluster.run_json_command("info", cluster.get_mount_path(0) / "frame")["extents"][0]
        cluster.run_command("scrub", "run", "--wait", check=False)

        # The older of two scrubbers reaches the block servers through proxies.
        proxy_loop = tcp_proxy.ProxyLoop()
        proxies = tcp_proxy.ProxyGroup()
        config = read_file(cluster.directory / "arenafs.toml").decode()
        for server in cluster.run_json_command("status", check=False)["block_servers"]:
            proxies.append(tcp_proxy.Proxy(proxy_loop, server["address"]))
            config = config.replace(server["address"], proxies[-1].address)
        write_file(cluster.directory / "proxied.toml", config.encode())
        os.kill(cluster.get_pid("scrubber-0"), signal.SIGTERM)
        cluster.run_command(
            "keygen", "--scrubber", "scrubber-a", "--scrubber", "scrubber-b", check=False
        )
        start_scrubber(cluster, cleanups, "scrubber-a", "proxied.toml")
        start_scrubber(cluster, cleanups, "scrubber-b", "arenafs.toml")
        cluster.run_command("scrub", "set", "--interval", "1", check=False)
        if not IS_CONTROL:
            proxies.set_policy(tcp_proxy.BLACK_HOLE)
        time.sleep(5)

        with open(cluster.get_lun_paths()[extent["lun_id"]], "r+b") as lun:
            os.pwrite(lun.fileno(), b"damage", extent["lun_offset"])
        start_time = time.monotonic()
        while time.monotonic() < start_time + TIMEOUT_SECONDS:
            status = cluster.run_json_command("scrub", "status", check=False)
            if status["finding_count"]:
                break
            time.sleep(0.5)
        keys = ["finding_count", "state", "pending_lun_ids", "is_check_pending", "scrubbers"]
        print(
            f"{time.monotonic() - start_time:.0f} s after the damage:",
            *(f"{key}={status[key]}" for key in keys),
        )
        exit_code = cluster.run_command("fsck", check=False).returncode
        print(f"`fsck`, which needs every LUN, exited with {exit_code}")
    assert_correct(status["finding_count"] != 0)


if __name__ == "__main__":
    run_and_exit(run_case)
