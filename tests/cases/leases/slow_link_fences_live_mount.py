"""A lossless link with a round trip of 2.2 s, or of 1.2 s and a leader change, fences a live mount
and keeps it out.
"""

import contextlib
import os
import signal
import subprocess
import time
import tomllib

import tcp_proxy
from case_setup import (ARENAFS, IS_CONTROL, assert_correct, run_and_exit, run_json_command,
                        start_mounts)
from harness import wait_until


FAULT_SECONDS = 20


def send_signal(directory, name, signal_number):
    with open(f"{directory}/run/{name}.pid") as file:
        os.kill(int(file.read()), signal_number)


@contextlib.contextmanager
def restart_behind_proxies(directory):
    """Restarts mount A at DIRECTORY/proxied with a proxy to each replica, and yields
    the proxies.
    """
    with open(directory + "/arenafs.toml") as file:
        text = file.read()
    loop, proxies = tcp_proxy.ProxyLoop(), tcp_proxy.ProxyGroup()
    for server in tomllib.loads(text)["metadata_servers"]:
        proxies.append(tcp_proxy.Proxy(loop, server["address"]))
        text = text.replace(f'"{server["address"]}"', f'"{proxies[-1].address}"')
    with open(directory + "/proxies.toml", "w") as file:
        file.write(text)
    os.mkdir(directory + "/proxied")
    send_signal(directory, "mount-0", signal.SIGTERM)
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
        start_new_session=True,
    )
    try:
        wait_until(lambda: os.path.ismount(directory + "/proxied"), "mount A started")
        yield proxies
    finally:
        process.kill()
        process.wait()
        subprocess.run(["fusermount3", "-uzq", directory + "/proxied"])


def count_fences(reply_delay_seconds, kills_leader):
    with start_mounts("--size", "256M") as (directory, _, _), restart_behind_proxies(
        directory
    ) as proxies:
        initial_count = len(run_json_command(directory, "events"))
        # Requests are not delayed, and no byte is lost.
        proxies.set_policy(
            tcp_proxy.Policy(delay_seconds=reply_delay_seconds), tcp_proxy.Direction.REPLIES
        )
        time.sleep(4)
        if kills_leader:
            send_signal(directory, run_json_command(directory, "status")["leader"], signal.SIGKILL)
        time.sleep(FAULT_SECONDS - 4)
        try:
            result = os.utime(directory + "/proxied") or "ok"
        except OSError as error:
            result = error.strerror
        causes = [
            event["cause"]
            for event in run_json_command(directory, "events")[initial_count:]
            if event["kind"] == "fence" and event["member"] == "mount-0"
        ]
    print(
        f"reply_delay_seconds={reply_delay_seconds} kills_leader={kills_leader}: "
        f"fences={causes}; a call after {FAULT_SECONDS} s: {result}"
    )
    return len(causes)


def run_case():
    variants = [(1.2, False), (0.3, True)] if IS_CONTROL else [(2.2, False), (1.2, True)]
    assert_correct(sum(count_fences(*variant) for variant in variants) == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
