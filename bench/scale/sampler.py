"""Samples one machine: CPU, network, disks, a daemon's metrics, and the calls of its jobs."""

import os
import re
import socket
import threading
import time
import urllib.request
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from barrier import Result, start_thread
from call_classifier import classify_call

ECHO_PORT = 7499
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
# The other values are kept only as totals of a step.
SERIES_PATTERN = re.compile(r"time$|cpu_|rx$|tx$|disk_|wait |store_requests_total|raft_is_leader")


def read_stat_fields(process: Path) -> list[str]:
    return (process / "stat").read_text().rpartition(") ")[2].split()


def get_cpu_seconds(pid: int) -> float:
    with suppress(OSError):
        return sum(map(int, read_stat_fields(Path(f"/proc/{pid}"))[11:13])) / TICKS_PER_SECOND
    return 0


def fetch_metrics(url: str) -> dict[str, float]:
    """The keys have no prefix, no quotes, and no labels that identify the process."""
    try:
        text = urllib.request.urlopen(url, timeout=2).read().decode()
    except OSError:
        return {}
    text = re.sub(r'(volume|role|name)="[^"]*",?|arenafs_|"', "", text)
    text = text.replace("{}", "").replace(",}", "}")
    return {name: float(value) for name, value in re.findall(r"^([a-z]\S+) (\S+)$", text, re.M)}


def serve_echo(host: str) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as endpoint:
        endpoint.bind((host, ECHO_PORT))
        while True:
            endpoint.sendto(*endpoint.recvfrom(8))


class Sampler:
    """Samples from its construction until `stop_sampling`."""

    def __init__(self, daemon_pid: int, metrics_url: str, interface: str, echo_host: str) -> None:
        self.daemon_pid = daemon_pid
        self.metrics_url = metrics_url
        self.statistics = Path("/sys/class/net", interface, "statistics")
        self.echo_address = (echo_host, ECHO_PORT)
        # The calls of the processes in these sessions are sampled.
        self.job_session_ids: set[int] = set()
        self.call_counts: Counter[str] = Counter()
        self.round_trip_seconds: list[float] = []
        self.samples = [self.take_sample()]
        self.is_stopping = threading.Event()
        self.threads = [
            start_thread(self.repeat_until_stop, 1,
                         lambda: self.samples.append(self.take_sample())),
            start_thread(self.repeat_until_stop, 0.15, self.sample_calls),
            start_thread(self.repeat_until_stop, 0.5, self.measure_round_trip)]

    def repeat_until_stop(self, interval_seconds: float, function: Callable[[], None]) -> None:
        while not self.is_stopping.wait(interval_seconds):
            function()

    def take_sample(self) -> dict[str, float]:
        sample = {"time": time.time(), "cpu_daemon": get_cpu_seconds(self.daemon_pid),
                  "cpu_sampler": get_cpu_seconds(os.getpid())}
        for state, ticks in zip(CPU_STATES, Path("/proc/stat").read_text().split()[1:]):
            sample[f"cpu_{state}"] = int(ticks) / TICKS_PER_SECOND
        for direction in ("rx", "tx"):
            sample[direction] = int((self.statistics / f"{direction}_bytes").read_text())
        sample["disk_busy"] = sum(
            int(fields[12]) / 1000
            for fields in map(str.split, Path("/proc/diskstats").read_text().splitlines())
            if re.fullmatch(r"[sv]d[a-z]|nvme\d+n\d+", fields[2]))
        return sample | fetch_metrics(self.metrics_url) | dict(self.call_counts)

    def sample_calls(self) -> None:
        for process in Path("/proc").glob("[0-9]*") if self.job_session_ids else ():
            with suppress(OSError, IndexError):
                if int(read_stat_fields(process)[3]) in self.job_session_ids:
                    self.call_counts.update(f"wait {call}" for thread in process.glob("task/*")
                                            if (call := classify_call(thread)))

    def measure_round_trip(self) -> None:
        with socket.socket(type=socket.SOCK_DGRAM) as endpoint, suppress(OSError):
            endpoint.settimeout(1)
            start_time = time.monotonic()
            endpoint.sendto(bytes(8), self.echo_address)
            endpoint.recv(8)
            self.round_trip_seconds.append(round(time.monotonic() - start_time, 5))

    def stop_sampling(self) -> Result:
        self.is_stopping.set()
        last_sample = self.take_sample()
        self.threads[0].join()
        # A sample whose request for the metrics has failed would look like a reset.
        samples = [sample for sample in [*self.samples, last_sample]
                   if "process_start_time_seconds" in sample] or [self.samples[0], last_sample]
        samples.sort(key=lambda sample: sample["time"])
        return {
            "series": {name: [round(sample.get(name, 0), 3) for sample in samples]
                       for name in samples[-1] if SERIES_PATTERN.match(name)},
            "increases": {name: round(value - samples[0].get(name, 0), 4)
                          for name, value in samples[-1].items()
                          if value != samples[0].get(name, 0)},
            "round_trip_seconds": self.round_trip_seconds}
