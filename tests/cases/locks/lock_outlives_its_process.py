"""With one mount cut off from the array, close of a locked file takes twice operation_timeout, and
the lock outlives its process indefinitely.
"""

import contextlib
import fcntl
import os
import signal
import subprocess
import sys
import time
import tomllib

import tcp_proxy
from case_setup import ARENAFS, IS_CONTROL, assert_correct, run_and_exit, start_mounts
from harness import wait_until


OPERATION_TIMEOUT_SECONDS = 10
WAIT_SECONDS = 4 * OPERATION_TIMEOUT_SECONDS
# Waits for the cut, writes under a lock, closes, and prints the duration of close.
JOB = """
import fcntl, os, sys, time
descriptor = os.open(sys.argv[1], os.O_RDWR)
fcntl.lockf(descriptor, fcntl.LOCK_EX)
os.write(descriptor, b"first")
os.fsync(descriptor)
print("locked", flush=True)
sys.stdin.readline()
os.write(descriptor, b"second")
start_time = time.monotonic()
try:
    os.close(descriptor)
except OSError as error:
    print("close:", error, file=sys.stderr)
print(time.monotonic() - start_time)
"""


def restart_behind_proxies(directory, loop):
    """Restarts mount A with a proxy to each block server. Returns its process and the proxies."""
    with open(directory + "/arenafs.toml") as file:
        text = file.read() + f'\n[timers]\noperation_timeout = "{OPERATION_TIMEOUT_SECONDS}s"\n'
    proxies = tcp_proxy.ProxyGroup()
    for server in tomllib.loads(text)["block_servers"]:
        proxies.append(tcp_proxy.Proxy(loop, server["address"]))
        text = text.replace(f'"{server["address"]}"', f'"{proxies[-1].address}"')
    with open(directory + "/proxies.toml", "w") as file:
        file.write(text)
    os.mkdir(directory + "/proxied")
    with open(directory + "/run/mount-0.pid") as file:
        os.kill(int(file.read()), signal.SIGTERM)
    time.sleep(2)
    process = subprocess.Popen(
        [
            ARENAFS,
            "mount",
            "--config",
            directory + "/proxies.toml",
            "--name",
            "mount-0",
            directory + "/proxied",
        ],
        stderr=subprocess.DEVNULL,
        stdout=subprocess.DEVNULL,
    )
    return process, proxies


def wait_for_lock(path):
    """Returns the seconds until the lock is free, or None after WAIT_SECONDS."""
    start_time = time.monotonic()
    with open(path, "r+b") as file:
        while time.monotonic() < start_time + WAIT_SECONDS:
            with contextlib.suppress(BlockingIOError):
                fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                return time.monotonic() - start_time
            time.sleep(0.5)
    return None


def run_case():
    loop = tcp_proxy.ProxyLoop()
    with start_mounts("--size", "256M") as (directory, _, b):
        open(b + "/queue", "wb").close()
        mount, proxies = restart_behind_proxies(directory, loop)
        try:
            wait_until(lambda: os.path.exists(directory + "/proxied/queue"), "mount A started")
            job = subprocess.Popen(
                [sys.executable, "-c", JOB, directory + "/proxied/queue"],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                text=True,
            )
            assert job.stdout.readline() == "locked\n"
            if not IS_CONTROL:
                proxies.set_policy(tcp_proxy.BLACK_HOLE)
            close_seconds = float(job.communicate("\n", timeout=60)[0])
            lock_seconds = wait_for_lock(b + "/queue")
        finally:
            proxies.set_policy(tcp_proxy.FORWARD)
            mount.terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                mount.wait(20)
            mount.kill()
            subprocess.run(["fusermount3", "-uzq", directory + "/proxied"])
    print(f"close took {close_seconds:.1f} s with operation_timeout={OPERATION_TIMEOUT_SECONDS}s")
    print(
        f"B got the lock {lock_seconds:.1f} s after the job's exit"
        if lock_seconds is not None
        else f"the lock is still held {WAIT_SECONDS} s after the job's exit"
    )
    assert_correct(close_seconds <= 1.5 * OPERATION_TIMEOUT_SECONDS)
    assert_correct(lock_seconds is not None)


if __name__ == "__main__":
    run_and_exit(run_case)
