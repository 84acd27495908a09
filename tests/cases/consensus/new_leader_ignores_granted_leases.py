"""While a shorter lease is rolled out, a new leader ignores the longer one in force: stat finds a
deleted file (P2).
"""

import fcntl
import os
import signal
import subprocess
import sys
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from tcp_proxy import FORWARD, HOLD


LOCK_HOLDER = """
import fcntl, os, sys
descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
fcntl.flock(descriptor, fcntl.LOCK_EX)
os.write(descriptor, b"first")
print("locked", flush=True)
sys.stdin.readline()
try:
    os.write(descriptor, b"second")
    print("accepted", flush=True)
except OSError as error:
    print(error.strerror, flush=True)
"""


def restart_replica(cluster, name, config_path):
    cluster.kill(name, signal_number=signal.SIGTERM)
    cluster.start_process(name, config_path)
    cluster.run_command("wait-healthy")


def run_case():
    with start_cluster(mounts=2, size="64M") as cluster:
        # metadata-0 still has the previous timers. In the control, every replica has them.
        old_config_path = cluster.directory / "old.toml"
        old_config_path.write_text(
            cluster.config_path.read_text()
            + '\n[timers]\ncache_lease = "5s"\nmembership_lease = "20s"\n'
        )
        for name in cluster.get_names("metadata-") if IS_CONTROL else ["metadata-0"]:
            restart_replica(cluster, name, old_config_path)
        network = cluster.insert_proxies([0])
        a, b = cluster.get_mount_paths()
        cluster.run_command("transfer-leadership", "metadata-0")
        (b / "frame").write_bytes(b"data")
        time.sleep(2.5)
        holder = cluster.start_child(
            sys.executable,
            "-c",
            LOCK_HOLDER,
            a / "locked",
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        )
        assert holder.stdout.readline() == "locked\n"
        for _ in range(3):
            os.stat(a / "frame")

        network.store.set_policy(HOLD)
        network.array.set_policy(HOLD)
        start_time = time.monotonic()
        cluster.run_command("transfer-leadership", "metadata-1")
        (b / "frame").unlink()
        print(f"unlink on B returned {time.monotonic() - start_time:.1f} s after A was cut off")
        stat_process = cluster.start_child(
            "stat", a / "frame", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        with open(b / "locked", "r+b") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            print(
                f"B has A's lock after {time.monotonic() - start_time:.1f} s, and mount-0 is "
                + cluster.get_member("mount-0")["state"]
            )
            holder.stdin.write("\n")
            holder.stdin.flush()
            write_result = holder.stdout.readline().strip()
        is_stale = stat_process.wait(60) == 0
        print(
            f"stat on A found the deleted file: {is_stale}; write on A under the lost lock:"
            f" {write_result}"
        )
        network.store.set_policy(FORWARD)
        network.array.set_policy(FORWARD)
        assert_correct(not is_stale)
        assert_correct(write_result != "accepted")


if __name__ == "__main__":
    run_and_exit(run_case)
