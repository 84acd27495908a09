#!/usr/bin/python3
"""Summarizes the results of steps.py: rates, finish times, waits, and the use of each role."""

import argparse
import bisect
import gzip
import json
import re
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path

from barrier import COORDINATOR_NAME, Result, Results

BUSY_STATES = ("user", "nice", "system", "irq", "softirq")


def get_quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values) or [0]
    return ordered[max(0, round(share * len(ordered)) - 1)]


def format_quantiles(values: Iterable[float], shares: Iterable[float] = (0.5, 0.9, 1)) -> str:
    ordered = sorted(values)
    return "/".join(f"{get_quantile(ordered, share):.2f}" for share in shares)


def format_shares(counts: dict[str, float], limit: int) -> str:
    largest = sorted(counts.items(), key=lambda entry: -entry[1])[:limit]
    return ", ".join(f"{name} {count / (sum(counts.values()) or 1):.0%}" for name, count in largest)


def interpolate_value(result: Result, name: str, time: float) -> float:
    times, values = result["series"]["time"], result["series"].get(name)
    if not values or len(times) < 2:
        return 0
    index = min(max(bisect.bisect(times, time), 1), len(times) - 1)
    share = min(1, max(0, (time - times[index - 1]) / (times[index] - times[index - 1] or 1)))
    return float(values[index - 1] + share * (values[index] - values[index - 1]))


def sum_series(machines: list[Result], start: float, end: float) -> dict[str, float]:
    """Returns the increases in [start, end], and the `core_seconds` of that period."""
    totals: dict[str, float] = defaultdict(float)
    for result in machines:
        totals["core_seconds"] += (end - start) * result["core_count"]
        for name in result["series"]:
            totals[name] += (interpolate_value(result, name, end)
                             - interpolate_value(result, name, start))
    return totals


def sum_increases(machines: list[Result], pattern: str) -> dict[str, float]:
    """Sums the matching metrics over the whole step, by the first group of `pattern`."""
    totals: dict[str, float] = defaultdict(float)
    for result in machines:
        for name, value in result["increases"].items():
            if match := re.match(pattern, name):
                totals[match[1]] += value
    return totals


def format_latency(machines: list[Result], histogram: str, operation: str) -> str:
    """Returns the median and the 99th percentile, interpolated within buckets that double."""
    counts = {float(bound): count for bound, count in sum_increases(
        machines, rf"{histogram}_request_duration_seconds_bucket"
        rf"(?=.*operation={operation}\b).*le=([^,}}]+)").items()}
    total, figures = max(counts.values(), default=0), []
    for share in (0.5, 0.99) if total else ():
        bound = min(bound for bound, count in counts.items() if count >= share * total)
        lower_count = max((count for other, count in counts.items() if other < bound), default=0)
        exponent = (share * total - lower_count) / (counts[bound] - lower_count)
        figures.append(f"{500 * bound * 2 ** exponent:.1f}")
    return f"{operation} {'/'.join(figures)} (n={total:.0f})"


def select_waits(totals: dict[str, float]) -> dict[str, float]:
    return {name[5:]: count for name, count in totals.items() if name.startswith("wait ")}


class StepReport:
    def __init__(self, results: Results) -> None:
        self.results = results
        self.clients, self.servers, replicas = (
            [result for name, result in results.items() if name.startswith(role)]
            for role in ("client", "block", "metadata"))
        self.clients.sort(key=lambda result: float(result["end_time"]))
        self.leader = max(replicas,
                          key=lambda result: int(result["series"].get("raft_is_leader", [0])[-1]))
        self.runs = [run for result in self.clients for run in result.get("runs", [])]
        self.phases = defaultdict(list)
        for run in self.runs:
            for name, phase in run["report"].get("phases", {}).items():
                self.phases[name].append(phase)
        self.start = results[COORDINATOR_NAME]["start_time"]
        # Rates and shares cover the time until 90% of the clients have finished.
        self.end = get_quantile((result["end_time"] for result in self.clients), 0.9)

    def describe_problems(self) -> Iterator[str]:
        problems: Counter[str] = Counter()
        store_loads = [result["store_load"] for result in self.results.values()
                       if "store_load" in result]
        for run in self.runs + store_loads:
            report = run["report"]
            if run["code"] != 0 or "message" in report:
                text = str(report.get("error_messages") or report.get("message") or run["error"])
                problems[re.sub(r"[0-9a-f]{16}|\d+", "N", text)[:200]] += 1
            problems["stale results"] += report.get("stale_result_count", 0)
        problems.update(result["exception"][-200:] for result in self.results.values()
                        if "exception" in result)
        for name in ("raft_term", "fences_total"):
            problems[name] += int(self.leader["increases"].get(name, 0))
        yield f"problems: {(+problems).most_common(5)}"

    def describe_programs(self) -> Iterator[str]:
        yield "finished 50/90/100%: " + format_quantiles(
            result["end_time"] - self.start for result in self.clients) + " s"
        if self.runs and not self.phases:
            yield "job p50/p99: " + format_quantiles(
                (run["seconds"] for run in self.runs), (0.5, 0.99)) + " s"
        for name, phases in self.phases.items():
            if name not in ("setup", "cleanup"):
                yield (f"{name}: n={sum(phase['operation_count'] for phase in phases)} "
                       f"per_s={sum(phase['operations_per_second'] for phase in phases):.0f} "
                       f"GB/s={sum(phase['gigabytes_per_second'] for phase in phases):.1f} "
                       f"p50={statistics.median(phase['p50_ms'] for phase in phases):.0f} "
                       f"p99={statistics.median(phase['p99_ms'] for phase in phases):.0f} "
                       f"max={max(phase['max_ms'] for phase in phases):.0f} ms")
        yield "threads: " + format_shares(
            select_waits(sum_series(self.clients, self.start, self.end)), 8)

    def describe_machines(self) -> Iterator[str]:
        seconds = self.end - self.start
        for role, machines in (("clients", self.clients), ("servers", self.servers),
                               ("leader", [self.leader])):
            totals = sum_series(machines, self.start, self.end)
            totals["cpu_busy"] = sum(totals[f"cpu_{state}"] for state in BUSY_STATES)
            rates = [(total["rx"] + total["tx"]) / seconds / 1e9 for total in (
                sum_series([result], self.start, self.end) for result in machines)]
            yield (f"{role}: GB/s={sum(rates):.2f} "
                   f"min/p50/max={format_quantiles(rates, (0, 0.5, 1))} "
                   f"disk={totals['disk_busy'] / seconds / len(machines):.0%} CPU " + " ".join(
                       f"{name}={totals[f'cpu_{name}'] / totals['core_seconds']:.0%}"
                       for name in ("busy", "daemon", "sampler", "steal")))
        tail = self.clients[len(self.clients) * 9 // 10:]
        totals = sum_series(tail, self.start, self.end)
        yield (f"last 10%: steal={totals['cpu_steal'] / totals['core_seconds']:.0%} waits: "
               + format_shares(select_waits(sum_series(tail, self.end, tail[-1]["end_time"])), 4))

    def describe_requests(self) -> Iterator[str]:
        totals = sum_series([self.leader], self.start, self.end)
        yield "store per s: " + " ".join(
            f"{name}={totals[f'store_requests_total{{operation={name}}}'] / totals['time']:.0f}"
            for name in ("query", "mutation"))
        yield "p50/p99 ms: round trip " + format_quantiles(
            (1000 * seconds for result in self.clients
             for seconds in result["round_trip_seconds"]), (0.5, 0.99)) + "; " + "; ".join(
                [format_latency(self.clients, "member_store", operation)
                 for operation in ("query", "mutation")]
                + [format_latency(self.clients, "member_array", operation)
                   for operation in ("read", "write")])
        yield "in the servers: " + "; ".join(
            format_latency(self.servers, "block", operation) for operation in ("read", "write"))
        seconds, counts = (sum_increases(
            [self.leader], rf"store_stage_duration_seconds_{suffix}.*stage=(\w+)")
            for suffix in ("sum", "count"))
        yield "leader's stages, mean ms: " + " ".join(
            f"{name}={1000 * seconds[name] / count:.1f}" for name, count in counts.items())
        array_bytes = sum_increases(self.clients, r"member_array_(read|written)_bytes_total")
        yield "GB of the array/programs: " + " ".join(
            f"{name}={array_bytes[name] / 1e9:.2f}/" + format(sum(
                phase[f"{name}_byte_count"] for phases in self.phases.values()
                for phase in phases) / 1e9, ".2f") for name in ("read", "written"))
        reads = [result["increases"].get("block_request_duration_seconds_count{operation=read}", 0)
                 for result in self.servers]
        yield f"the busiest server's share of the reads: {max(reads) / (sum(reads) or 1):.1%}"

    def describe_code_paths(self) -> Iterator[str]:
        for role, machines in (("clients", self.clients), ("servers", self.servers),
                               ("leader", [self.leader])):
            counts = sum_increases(machines, r".*code_path.*path=([\w.]+)")
            yield f"{role}: " + " ".join(
                f"{name}={counts[name]:.0f}" for name in sorted(counts, key=counts.__getitem__))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--code-paths", action="store_true", help="adds the counts of events")
    parser.add_argument("paths", nargs="+", type=Path, metavar="LABEL.json.gz")
    arguments = parser.parse_args()
    for path in arguments.paths:
        report = StepReport(json.loads(gzip.decompress(path.read_bytes())))
        print(f"{path.name.removesuffix('.json.gz')}: machines={len(report.results)}",
              *report.describe_problems(), *report.describe_programs(), *report.describe_machines(),
              *report.describe_requests(),
              *(report.describe_code_paths() if arguments.code_paths else ()), sep="\n  ")


if __name__ == "__main__":
    main()
