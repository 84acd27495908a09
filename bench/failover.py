#!/usr/bin/python3
"""Measures open-loop `farm` at 70% of its peak rate while one block server fails.

Requires root. The cluster runs in a private network namespace, and each block server in another
one, behind a link of limited rate. See docs/failover.md.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

from summary import Figure, format_figure
from systems import (BUILD_DIRECTORY, Arenafs, Layout, add_layout_arguments, run_command,
                     run_new_cluster)

LOAD_FRACTION = 0.7
FAULT_SECOND = 6
FAULT_SECONDS = 25
# Throughput has recovered once each later window reaches this fraction of its target.
RECOVERY_FRACTION = 0.9
WINDOW_SECONDS = 3
FAILBACK_TIMEOUT_SECONDS = 60
FAULTS = ["none", "kill", "pause", "cut-off", "slow"]
REPLICA_HOST = "10.99.255.1"
NAMESPACE_VARIABLE = "ARENAFS_BENCH_HAS_NAMESPACE"


class ServerLink:
    """The network namespace of one block server, and the veth pair that leads to it."""

    def __init__(self, index: int, cleanup: ExitStack) -> None:
        self.device = f"block{index}"
        self.host = f"10.99.{index}.2"
        holder = cleanup.enter_context(subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo; exec cat"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        assert holder.stdout is not None
        holder.stdout.readline()
        self.command_prefix = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
        for command in [f"link add {self.device} type veth peer name {self.device} "
                        f"netns {holder.pid}",
                        f"address add 10.99.{index}.1/24 dev {self.device}",
                        f"link set {self.device} up"]:
            run_command(["ip", *command.split()])
        for command in ["link set lo up", f"address add {self.host}/24 dev {self.device}",
                        f"link set {self.device} up", f"route add default via 10.99.{index}.1"]:
            run_command([*self.command_prefix, "ip", *command.split()])

    def set_rate(self, megabits_per_second: float) -> None:
        """Limits both directions. A rate of zero drops every packet."""
        queue = (f"tbf rate {megabits_per_second}mbit burst 1mb latency 20ms"
                 if megabits_per_second else "pfifo limit 0")
        command = ["tc", "qdisc", "replace", "dev", self.device, "root", *queue.split()]
        run_command(command)
        run_command([*self.command_prefix, *command])


class Measurement:
    def __init__(self, system: Arenafs, layout: Layout, links: list[ServerLink],
                 arguments: argparse.Namespace) -> None:
        self.system = system
        self.layout = layout
        self.links = links
        self.arguments = arguments
        self.config_path = layout.state_directory / "arenafs.toml"
        self.servers: dict[int, subprocess.Popen[bytes]] = {}

    def move_servers_to_namespaces(self) -> None:
        self.system.stop_cluster(self.layout)
        replicas, *servers = self.config_path.read_text().split("[[block_servers]]")
        sections = [re.sub(r'(?m)^address = "[^:]*', f'address = "{host}', section)
                    for section, host in zip([replicas, *servers],
                                             [REPLICA_HOST, *(link.host for link in self.links)])]
        self.config_path.write_text(
            "[[block_servers]]".join(sections) + '\n[timers]\nfailback_delay = "2s"\n')

    def get_status(self) -> Any:
        return json.loads(subprocess.check_output(
            [self.system.executable, "status", "--json", "--config", self.config_path]))

    def count_luns_by_server(self) -> list[int]:
        owners = [lun["server"] for lun in self.get_status()["luns"]]
        return [owners.count(f"block-{index}") for index in range(len(self.links))]

    def repair_cluster(self) -> None:
        """Starts every process, and waits until block-0 has its LUNs."""
        for index, link in enumerate(self.links):
            link.set_rate(self.arguments.link_mbit)
            if index in self.servers and self.servers[index].poll() is None:
                self.servers[index].send_signal(signal.SIGCONT)
                continue
            with open(self.layout.state_directory / f"log/block-{index}.log", "a") as log:
                self.servers[index] = subprocess.Popen(
                    [*link.command_prefix, self.system.executable, "block-server", "--config",
                     self.config_path, "--name", f"block-{index}"],
                    cwd=self.layout.state_directory, stdout=log, stderr=log)
            pid_path = self.layout.state_directory / f"run/block-{index}.pid"
            pid_path.write_text(f"{self.servers[index].pid}\n")
        # `cluster up` recognizes a process only after nsenter has replaced itself.
        time.sleep(1)
        self.system.start_cluster(self.layout)
        self.system.run_executable("wait-healthy", "--config", self.config_path)
        deadline = time.monotonic() + FAILBACK_TIMEOUT_SECONDS
        while len(set(self.count_luns_by_server())) > 1:
            if time.monotonic() > deadline:
                raise TimeoutError(f"no failback within {FAILBACK_TIMEOUT_SECONDS} s")
            time.sleep(0.5)
        time.sleep(1)

    def start_farm(self, *options: str) -> subprocess.Popen[bytes]:
        command = [str(BUILD_DIRECTORY / "arenafs-bench"), "farm", "--json", *options,
                   *self.arguments.farm_options, *map(str, self.layout.get_mount_points())]
        return subprocess.Popen(command, stdout=subprocess.PIPE)

    def measure_peak_rate(self) -> float:
        report = json.loads(self.start_farm("--duration", "10").communicate()[0])
        return float(report["phases"]["frames"]["operations_per_second"])

    def inject_fault(self, fault: str, leader: str | None) -> None:
        if leader is not None:
            pid_text = (self.layout.state_directory / f"run/{leader}.pid").read_text()
            os.kill(int(pid_text.split()[0]), signal.SIGKILL)
        if fault in ("kill", "pause"):
            self.servers[0].send_signal(signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
        elif fault != "none":
            self.links[0].set_rate(self.arguments.link_mbit / 10 if fault == "slow" else 0)

    def measure_fault(self, peak_rate: float, fault: str, kills_leader: bool) -> dict[str, float]:
        leader = self.get_status()["leader"] if kills_leader else None
        rate = LOAD_FRACTION * peak_rate
        farm = self.start_farm("--rate", str(rate),
                               "--duration", str(FAULT_SECOND + FAULT_SECONDS + 5))
        time.sleep(FAULT_SECOND)
        fault_time = time.time()
        self.inject_fault(fault, leader)
        time.sleep(FAULT_SECONDS)
        if fault == "pause":
            self.servers[0].send_signal(signal.SIGCONT)
        report = json.loads(farm.communicate()[0])
        self.repair_cluster()
        frames = report["phases"]["frames"]
        survivors_rate = peak_rate * (len(self.links) - 1) / len(self.links)
        results = {
            "Errors": sum(report[key] for key in
                          ("error_count", "wrong_byte_count", "stale_result_count")),
            "Dropped frames": frames["dropped_count"],
            "Slowest frame, ms": frames["max_ms"],
            "Recovery, s": compute_recovery_seconds(
                frames["timeline"], fault_time - report["start_unix_seconds"],
                min(rate, survivors_rate)),
        }
        frame_counts = [entry["operation_count"] for entry in frames["timeline"]]
        print(f"{rate=:.0f} {fault=} {leader=} {results=} {frame_counts=}", file=sys.stderr)
        return results


def compute_recovery_seconds(timeline: list[Any], fault_second: float, target_rate: float) -> float:
    """Returns the time from the fault to the start of the first window after the last slow one."""
    counts = {entry["second"]: entry["operation_count"] for entry in timeline}
    starts = range(int(fault_second), int(fault_second) + FAULT_SECONDS - WINDOW_SECONDS)
    slow_starts = [start for start in starts
                   if sum(counts.get(start + offset, 0) for offset in range(WINDOW_SECONDS))
                   < RECOVERY_FRACTION * target_rate * WINDOW_SECONDS]
    return max(slow_starts) + 1 - fault_second if slow_starts else 0


@contextmanager
def start_measurement(arguments: argparse.Namespace) -> Iterator[Measurement]:
    run_command(["ip", "link", "set", "lo", "up"])
    run_command(["ip", "address", "add", REPLICA_HOST, "dev", "lo"])
    system = Arenafs("arenafs", BUILD_DIRECTORY / "arenafs", {},
                     ("--block-servers", str(arguments.block_servers), "--paths", "2"))
    with ExitStack() as cleanup:
        links = [ServerLink(index, cleanup) for index in range(arguments.block_servers)]
        layout = cleanup.enter_context(run_new_cluster(arguments, system, arguments.mounts))
        measurement = Measurement(system, layout, links, arguments)
        measurement.move_servers_to_namespaces()
        measurement.repair_cluster()
        yield measurement


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_layout_arguments(parser)
    # The frames that 120 mounts retain exceed the usual default.
    parser.set_defaults(size="48G")
    add_argument = parser.add_argument
    add_argument("--mounts", type=int, default=120, help="default: %(default)s")
    add_argument("--block-servers", type=int, default=4, help="default: %(default)s")
    add_argument("--link-mbit", type=float, default=10000, help="per server (default: %(default)s)")
    add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS, help="default: all")
    add_argument("--leader", choices=["alive", "killed", "both"], default="both",
                 help="whether the leader dies with the block server (default: %(default)s)")
    add_argument("--repeats", type=int, default=3, help="default: %(default)s")
    add_argument("farm_options", nargs="*", help="options of `arenafs-bench farm`, after --")
    arguments = parser.parse_args()
    if NAMESPACE_VARIABLE not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv],
                   os.environ | {NAMESPACE_VARIABLE: "1"})
    leader_states = ["alive", "killed"] if arguments.leader == "both" else [arguments.leader]
    cases = [(fault, state) for state in leader_states for fault in arguments.faults]
    with start_measurement(arguments) as measurement:
        peak_rate = max(measurement.measure_peak_rate() for _ in range(2))
        runs = [{case: measurement.measure_fault(peak_rate, case[0], case[1] == "killed")
                 for case in cases} for _ in range(arguments.repeats)]
    columns = list(runs[0][cases[0]])
    print(f"{arguments.mounts} mounts, {LOAD_FRACTION:.0%} of {peak_rate:.0f} frames/s. "
          "Figures are median (worst run).\n")
    print(f"| Fault | Leader | {' | '.join(columns)} |\n|---|---|{'--:|' * len(columns)}")
    for case in cases:
        figures = [Figure.summarize([run[case][column] for run in runs], max) for column in columns]
        print(f"| {' | '.join([*case, *map(format_figure, figures)])} |")


if __name__ == "__main__":
    main()
