#!/usr/bin/python3
"""Runs one machine's part of a benchmark cluster that spans several. See docs/sizing.md.

The executables must be in PATH. Names are metadata-N, block-N, mount-N and scrubber-N.
"""

import argparse
import json
import os
import select
import shutil
import signal
import statistics
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

METADATA_PORT = 7400
BLOCK_PORT = 7401
METRICS_PORTS = {"metadata_server_port": 7410, "block_server_port": 7411, "mount_port": 7412}
TIMEOUT_SECONDS = 150


def wait_until(predicate: Callable[[], object], description: str) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout={TIMEOUT_SECONDS} s expired before {description}")
        time.sleep(0.05)


def measure_milliseconds(function: Callable[[], object]) -> float:
    start = time.monotonic()
    function()
    return 1000 * (time.monotonic() - start)


def format_block_server(index: int, arguments: argparse.Namespace) -> list[str]:
    """With `shared_lun_directory`, each LUN of block-0 has one of the next servers as standby."""
    server_count = len(arguments.block_hosts)
    lines = ["[[block_servers]]", f'name = "block-{index}"',
             f'address = "{arguments.block_hosts[index]}:{BLOCK_PORT + arguments.port_offset}"']
    has_shared_path = arguments.shared_lun_directory is not None and index <= arguments.luns
    if has_shared_path:
        lines.append(f'fence_agent = {{ program = "{arguments.fence_agent}", '
                     f'options_file = "{arguments.fence_agent}.options" }}')
    if has_shared_path and index > 0:
        lines.append(f"standby_luns = [{{ id = {(index - 1) * server_count} }}]")
    is_shared = has_shared_path and index == 0
    directory = arguments.shared_lun_directory if is_shared else arguments.lun_directory
    for lun_id in range(index, arguments.luns * server_count, server_count):
        lines += ["[[block_servers.luns]]", f"id = {lun_id}", f'size = "{arguments.lun_size}"',
                  f'path = "{directory}/lun-{lun_id}.img"']
        if is_shared:
            lines += ["direct_io = true", 'fence = "agent"']
    return lines


class Machine:
    """A directory with the layout of `arenafs cluster up`."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.config_path = directory / "arenafs.toml"

    def run_arenafs(self, *arguments: str, check: bool = True) -> str:
        return subprocess.run(
            ["arenafs", *arguments, "--config", self.config_path], stdout=subprocess.PIPE,
            stderr=None if check else subprocess.DEVNULL, text=True, check=check).stdout

    def get_status(self) -> Any:
        return json.loads(self.run_arenafs("status", "--json", check=False))

    def get_mount_path(self, name: str) -> Path:
        return self.directory / "mnt" / name.removeprefix("mount-")

    def get_pid(self, name: str) -> int:
        return int((self.directory / "run" / f"{name}.pid").read_text())

    def list_names(self) -> list[str]:
        return sorted(path.stem for path in self.directory.glob("run/*.pid"))

    def write_config(self, arguments: argparse.Namespace) -> None:
        lines = ['volume_id = "scale"', 'key_directory = "keys"',
                 f'arena_size = "{arguments.arena_size}"']
        for index, host in enumerate(arguments.metadata_hosts):
            lines += ["[[metadata_servers]]", f'name = "metadata-{index}"',
                      f'address = "{host}:{METADATA_PORT + arguments.port_offset}"',
                      f'directory = "{arguments.metadata_directory}"']
        for index in range(len(arguments.block_hosts)):
            lines += format_block_server(index, arguments)
        lines += ["[monitoring]", *(f"{key} = {port + arguments.port_offset}"
                                    for key, port in METRICS_PORTS.items())]
        for name in ("keys", "log", "mnt", "run"):
            (self.directory / name).mkdir(parents=True)
        self.config_path.write_text("\n".join(lines) + "\n")
        os.chmod(shutil.copy(arguments.cluster_key, self.directory / "keys/cluster.key"), 0o600)

    def start_process(self, name: str) -> None:
        """Formats a server, or derives the key of a member, before its first start."""
        kind = name.partition("-")[0]
        is_server = kind in ("metadata", "block")
        log_path = self.directory / "log" / f"{name}.log"
        if not log_path.exists():
            preparation = ("format", "--name") if is_server else ("keygen", f"--{kind}")
            self.run_arenafs(*preparation, name)
        command: list[str | Path] = ["arenafs", f"{kind}-server" if is_server else kind,
                                     "--config", self.config_path, "--name", name]
        if kind == "mount":
            self.detach_mount(name)
            self.get_mount_path(name).mkdir(exist_ok=True)
            command.append(self.get_mount_path(name))
        with open(log_path, "a") as log:
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                                       cwd=self.directory, start_new_session=True)
        (self.directory / "run" / f"{name}.pid").write_text(f"{process.pid}\n")

    def detach_mount(self, name: str) -> None:
        subprocess.run(["umount", "--lazy", self.get_mount_path(name)], stderr=subprocess.DEVNULL)

    def stop_process(self, name: str, signal_number: int) -> None:
        with suppress(FileNotFoundError, ProcessLookupError):
            pid = self.get_pid(name)
            with open(os.pidfd_open(pid)) as descriptor:
                if Path(os.readlink(f"/proc/{pid}/cwd")) == self.directory:
                    signal.pidfd_send_signal(descriptor.fileno(), signal_number)
                    select.select([descriptor], [], [], TIMEOUT_SECONDS)
        if name.startswith("mount-"):
            self.detach_mount(name)

    def wait_for_replica(self, name: str) -> None:
        """Returns when the replica has applied all that any replica had at the previous poll."""
        target_index = float("inf")

        def has_caught_up() -> bool:
            nonlocal target_index
            replicas = {entry["name"]: entry for entry in self.get_status()["metadata_servers"]}
            if (replicas[name]["state"] in ("leader", "follower")
                    and replicas[name]["applied_index"] >= target_index):
                return True
            target_index = max(entry.get("applied_index", 0) for entry in replicas.values())
            return False

        wait_until(has_caught_up, f"{name} caught up")

    def get_usage(self, name: str) -> dict[str, float]:
        process = Path(f"/proc/{self.get_pid(name)}")
        fields = dict(line.split(":", 1) for line in (process / "status").read_text().splitlines())
        usage: dict[str, float] = {f"{key}_mib": int(fields[key].split()[0]) // 1024
                                   for key in ("VmRSS", "RssAnon", "VmHWM")}
        tick_counts = (process / "stat").read_text().rpartition(") ")[2].split()[11:13]
        return usage | {"cpu_seconds": sum(map(int, tick_counts)) / os.sysconf("SC_CLK_TCK")}

    def measure_volume_costs(self, name: str, repeat_count: int) -> dict[str, float]:
        """Returns median times. A fenced mount has no arena, so its next write allocates one."""
        mount_path = self.get_mount_path(name)

        def is_rejoined() -> bool:
            return any(member["name"] == name and member["state"] == "live"
                       for member in self.get_status()["members"])

        steps: dict[str, Callable[[], object]] = {
            "statfs_ms": lambda: os.statvfs(mount_path),
            "status_ms": self.get_status,
            "write_with_allocation_ms": lambda: (mount_path / "probe").write_bytes(bytes(4096)),
            "fence_ms": lambda: self.run_arenafs("fence", name)}
        samples: dict[str, list[float]] = {key: [] for key in steps}
        for _ in range(repeat_count):
            for key, step in steps.items():
                samples[key].append(measure_milliseconds(step))
            wait_until(is_rejoined, f"{name} rejoined")
            # A new generation waits out the cache leases of the old one.
            time.sleep(1.5)
        return {key: round(statistics.median(values), 2) for key, values in samples.items()}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="holds the configuration, keys and logs")
    add_command = parser.add_subparsers(dest="command", required=True).add_parser
    add_argument = add_command("configure", help="run it alike on every machine").add_argument
    add_argument("--cluster-key", type=Path, required=True)
    add_argument("--metadata-hosts", nargs="+", required=True)
    add_argument("--block-hosts", nargs="+", required=True)
    add_argument("--metadata-directory", type=Path, required=True)
    add_argument("--lun-directory", type=Path, required=True)
    add_argument("--shared-lun-directory", type=Path,
                 help="for the LUNs of block-0; the next servers reach them there as standbys")
    add_argument("--fence-agent", type=Path,
                 help="for those LUNs; its options are in FENCE_AGENT.options")
    add_argument("--luns", type=int, default=4, help="per block server (default: %(default)s)")
    add_argument("--lun-size", required=True)
    add_argument("--arena-size", default="1GiB", help="default: %(default)s")
    add_argument("--port-offset", type=int, default=0,
                 help="added to every port, for a second volume on the same machines")
    for command, description in {
        "start": "starts processes, and waits for the mounts among them",
        "stop": "sends SIGTERM", "kill": "sends SIGKILL",
        "catch-up": "starts a replica and prints the time until it has caught up",
        "usage": "prints memory and CPU time",
        "volume-costs": "times statfs, status, allocation and a fence on a mount",
    }.items():
        add_command(command, help=description).add_argument(
            "names", nargs="*", help="default: all that this machine has started")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    machine = Machine(arguments.directory.resolve())
    if arguments.command == "configure":
        machine.write_config(arguments)
        return
    names = arguments.names or machine.list_names()
    for name in names:
        match arguments.command:
            case "start":
                machine.start_process(name)
            case "stop" | "kill":
                is_forced = arguments.command == "kill"
                machine.stop_process(name, signal.SIGKILL if is_forced else signal.SIGTERM)
            case "catch-up":
                machine.start_process(name)
                elapsed_ms = measure_milliseconds(lambda: machine.wait_for_replica(name))
                print(f"{name} caught up after {elapsed_ms / 1000:.1f} s", machine.get_usage(name))
            case "usage":
                print(name, machine.get_usage(name))
            case "volume-costs":
                print(machine.measure_volume_costs(name, repeat_count=15))
    if arguments.command == "start":
        paths = [machine.get_mount_path(name) for name in names if name.startswith("mount-")]
        wait_until(lambda: all(path.is_mount() for path in paths), f"{names} were mounted")


if __name__ == "__main__":
    main()
