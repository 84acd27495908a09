#!/usr/bin/python3
"""Runs benchmark steps on all machines of a cluster at once. See docs/sizing.md.

Run it as root on every machine, with the same steps, after `machine.py DIR start`. A step is one
argument: 'LABEL KIND [OPTION...] [-- ARGUMENT...]'. admin-0 writes LABEL.json.gz for report.py.
"""

import argparse
import gzip
import json
import os
import signal
import socket
import subprocess
import time
import tomllib
import traceback
import zlib
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path

from barrier import COORDINATOR_NAME, Barrier, Result, Results, serve_connections, start_thread
from machine import Machine, wait_until
from sampler import Sampler, serve_echo

TCP_PORT = 7498
TCP_MESSAGE_SIZE = 16 << 20
PACKAGE_COUNT = 24
FIRST_USER_ID = 61000
FIRST_ADMIN_MOUNT_INDEX = 900
METRICS_PORT_KEYS = {"metadata": "metadata_server_port", "block": "block_server_port",
                     "client": "mount_port", "admin": "mount_port"}


def echo_messages(connection: socket.socket, is_initiator: bool = False) -> None:
    message = bytearray(TCP_MESSAGE_SIZE)
    with suppress(OSError):
        if is_initiator:
            connection.sendall(message)
        while connection.recv_into(message, 0, socket.MSG_WAITALL) == TCP_MESSAGE_SIZE:
            connection.sendall(message)


def run_program(command: list[str], deadline: float, session_ids: set[int]) -> Result:
    """Returns the exit code, the times and the JSON output. Adds its session to `session_ids`."""
    start_time = time.time()
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True,
                               start_new_session=True)
    session_ids.add(process.pid)
    try:
        output, error = process.communicate(timeout=max(1, deadline - start_time))
    except subprocess.TimeoutExpired:
        os.killpg(process.pid, signal.SIGKILL)
        output, error = "", "killed at the step's timeout"
    report = {}
    with suppress(ValueError):
        report = json.loads(output)
    return {"code": process.poll(), "seconds": time.time() - start_time, "report": report,
            "error": error[-500:]}


class StepRunner:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.machine = Machine(arguments.directory.resolve())
        self.role, _, index_text = arguments.name.partition("-")
        self.index = int(index_text)
        self.daemon_name = {
            "client": f"mount-{self.index}",
            "admin": f"mount-{FIRST_ADMIN_MOUNT_INDEX + self.index}"}.get(self.role, arguments.name)
        self.mount_path = self.machine.get_mount_path(self.daemon_name)
        config = tomllib.loads(self.machine.config_path.read_text())
        self.metadata_hosts, self.block_hosts = (
            [server["address"].rpartition(":")[0] for server in config[key]]
            for key in ("metadata_servers", "block_servers"))
        monitoring = config["monitoring"]
        self.metrics_url = (f"http://{monitoring.get('host', '127.0.0.1')}:"
                            f"{monitoring[METRICS_PORT_KEYS[self.role]]}/metrics")
        self.publisher: subprocess.Popen[bytes] | None = None
        self.package_directory = ""

    def start_publisher(self) -> None:
        """Creates the packages of `studio-job-start`, and keeps publishing new versions."""
        root = self.mount_path / "arenafs-bench"
        old_directories = set(root.glob("studio/*"))
        self.publisher = subprocess.Popen(
            ["arenafs-bench", "studio-job-start", self.mount_path, "--threads", str(PACKAGE_COUNT),
             "--rate", "0.01", "--duration", "600"], stdout=subprocess.DEVNULL)

        def find_packages() -> bool:
            for directory in set(root.glob("studio/*")) - old_directories:
                self.package_directory = f"studio/{directory.name}/software/packages"
                return len(list(root.glob(f"{self.package_directory}/*/latest"))) == PACKAGE_COUNT
            return False

        wait_until(find_packages, "the packages were published")

    def stop_publisher(self) -> None:
        if self.publisher:
            self.publisher.kill()
            self.publisher = None

    def prepare_step(self, step: argparse.Namespace) -> Result:
        if step.kind != "jobs":
            self.stop_publisher()
        elif self.arguments.name == COORDINATOR_NAME and not self.publisher:
            self.start_publisher()
        if self.role == "client" and step.remount:
            self.machine.stop_process(self.daemon_name, signal.SIGTERM)
            self.machine.start_process(self.daemon_name)
            wait_until(self.mount_path.is_mount, f"{self.mount_path} was mounted")
        return {"packages": self.package_directory}

    def run_tcp(self, step: argparse.Namespace) -> Result:
        """Each connection sends and receives in turn, so every link runs at its own rate."""
        stride = max(1, len(self.block_hosts) // step.slots)
        connections = [socket.create_connection(
            (self.block_hosts[(self.index + slot * stride) % len(self.block_hosts)], TCP_PORT))
            for slot in range(step.slots)]
        for connection in connections:
            start_thread(echo_messages, connection, True)
        time.sleep(step.seconds)
        for connection in connections:
            with connection, suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
        return {}

    def get_job_command(self, packages: str, seed: int, slot: int) -> list[str]:
        """Returns one job process of `studio-job-start`."""
        return ["arenafs-bench", "--internal-job", json.dumps({
            "job": {"user_id": FIRST_USER_ID + slot % 6, "software_directory": packages,
                    "min_versions": [1] * PACKAGE_COUNT, "output_directory": "", "frame_number": 1},
            "options": {"mount_points": [str(self.mount_path)], "excluded_reader_indexes": [],
                        "input_size": 2 << 30, "min_frame_size": 1, "max_frame_size": 1,
                        "retained_frame_count": 1},
            "mount_index": 0, "seed": seed * 1000 + slot})]

    def run_workload(self, step: argparse.Namespace, packages: str, sampler: Sampler) -> Result:
        deadline = time.time() + step.timeout
        if self.role == "admin" and step.store_rate is not None:
            return {"store_load": run_program([
                "arenafs-member-bench", "mix", "--config", str(self.machine.config_path),
                "--members", "32", "--runtimes", "4", "--workers", str(step.store_workers),
                "--rate", str(step.store_rate), "--duration", str(step.seconds),
                "--name-prefix", f"load{self.index}-{int(time.time())}"], deadline, set())}
        if self.role != "client":
            return {}
        if step.kind == "tcp":
            return self.run_tcp(step)
        seed = zlib.crc32((step.seed or step.label).encode()) % 100_000 * 1000 + self.index
        commands = [["arenafs-bench", *step.bench_arguments, str(self.mount_path), "--json",
                     "--seed", str(seed)]]
        if step.kind == "jobs":
            commands = [self.get_job_command(packages, seed, slot) for slot in range(step.slots)]
        prefix = ["arenafs", "run", "--"] if step.preload else []
        with ThreadPoolExecutor(len(commands)) as pool:
            return {"runs": list(pool.map(
                partial(run_program, deadline=deadline, session_ids=sampler.job_session_ids),
                (prefix + command for command in commands)))}

    def run_step(self, step: argparse.Namespace, barrier: Barrier) -> Results:
        result: Result = {"core_count": os.cpu_count()}
        try:
            result |= self.prepare_step(step)
        except OSError:
            result["exception"] = traceback.format_exc()
        start, _ = barrier.wait_for_all(f"{step.label} start", result, timeout=60)
        sampler = Sampler(self.machine.get_pid(self.daemon_name), self.metrics_url,
                          self.arguments.interface, self.metadata_hosts[0])
        time.sleep(max(0, start["start_time"] - time.time()))
        try:
            result |= self.run_workload(step, start["packages"], sampler)
        except OSError:
            result["exception"] = traceback.format_exc()
        result |= {"start_time": start["start_time"], "end_time": time.time()}
        barrier.wait_for_all(f"{step.label} end", {}, step.timeout + 20)
        return barrier.wait_for_all(f"{step.label} results", result | sampler.stop_sampling(),
                                    timeout=20)[1]

    def run_steps(self) -> None:
        barrier = Barrier(self.arguments.name, self.arguments.coordinator,
                          self.arguments.machine_count)
        if self.arguments.name == "metadata-0":
            start_thread(serve_echo, self.metadata_hosts[0])
        if self.role == "block":
            listener = socket.create_server((self.block_hosts[self.index], TCP_PORT), backlog=256)
            start_thread(serve_connections, listener, echo_messages)
        try:
            for step in self.arguments.steps:
                if results := self.run_step(step, barrier):
                    path = self.arguments.output_directory / f"{step.label}.json.gz"
                    path.write_bytes(gzip.compress(json.dumps(results).encode(), 4))
        finally:
            self.stop_publisher()


def make_step_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="STEP", add_help=False)
    add_argument = parser.add_argument
    add_argument("label")
    add_argument("kind", choices=("tcp", "jobs", "bench"),
                 help="plain TCP; one burst of job starts; arenafs-bench with the ARGUMENTs")
    add_argument("--preload", action="store_true", help="uses `arenafs run`")
    add_argument("--remount", action="store_true", help="starts with cold mounts")
    add_argument("--seed", help="a text; default: the label, so that each step reads other data")
    add_argument("--slots", type=int, default=4, help="connections or jobs per client")
    add_argument("--seconds", type=int, default=10, help="of `tcp`, and of the store's load")
    add_argument("--timeout", type=int, default=90, help="in seconds")
    add_argument("--store-rate", type=int, help="operations/s of each admin; 0 has no limit")
    add_argument("--store-workers", type=int, default=32, help="for each of its 32 members")
    return parser


def parse_step(text: str) -> argparse.Namespace:
    options, _, bench_arguments = text.partition(" -- ")
    return make_step_parser().parse_args(
        options.split(), argparse.Namespace(bench_arguments=bench_arguments.split()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog=make_step_parser().format_help(),
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    add_argument = parser.add_argument
    add_argument("directory", type=Path, help="that of machine.py")
    add_argument("--name", required=True, help="metadata-N, block-N, client-N with mount-N, or "
                 f"admin-N with mount-({FIRST_ADMIN_MOUNT_INDEX} + N)")
    add_argument("--coordinator", required=True, help=f"the host of {COORDINATOR_NAME}")
    add_argument("--machine-count", type=int, required=True)
    add_argument("--interface", required=True, help="the network device of the cluster")
    add_argument("--output-directory", type=Path, required=True)
    add_argument("steps", nargs="+", type=parse_step)
    StepRunner(parser.parse_args()).run_steps()


if __name__ == "__main__":
    main()
