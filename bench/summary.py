"""Reduces the runs of compare.py to one row per workload phase and system."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from statistics import median
from typing import Any


@dataclass(frozen=True)
class Run:
    system: str
    workload: str
    repeat_index: int
    report: dict[str, Any]
    # The CPU time of the file system's processes and of arenafs-bench.
    cpu_seconds: float
    # The busy time of all cores, which includes kernel threads and unrelated processes.
    machine_cpu_seconds: float
    # The increase of each Prometheus series of the mounts.
    mount_metrics: dict[str, int] = field(default_factory=dict)

    def get_measured_phases(self) -> dict[str, Any]:
        phases = self.report["phases"]
        return {name: phases[name] for name in phases if name not in ("setup", "cleanup")}


@dataclass(frozen=True)
class Figure:
    median: float
    worst: float

    @staticmethod
    def summarize(values: list[float], select_worst: Callable[[list[float]], float]) -> "Figure":
        return Figure(median(values), select_worst(values))


@dataclass(frozen=True)
class Row:
    workload: str
    phase: str
    system: str
    run_count: int
    operations_per_second: Figure
    gigabytes_per_second: Figure
    p50_ms: Figure
    p99_ms: Figure
    longest_stall_ms: Figure
    # Covers all phases of the workload. None if no run moved any data.
    cpu_seconds_per_gigabyte: Figure | None
    dropped_count: int
    # These cover all phases of the workload.
    error_count: int
    wrong_byte_count: int
    stale_result_count: int


def summarize_cpu_cost(runs: Iterable[Run]) -> Figure | None:
    costs = []
    for run in runs:
        byte_count = sum(phase["read_byte_count"] + phase["written_byte_count"]
                         for phase in run.get_measured_phases().values())
        if byte_count > 0:
            costs.append(run.cpu_seconds / byte_count * 1e9)
    return Figure.summarize(costs, max) if costs else None


def summarize_phase(phase_name: str, runs: Sequence[Run]) -> Row:
    # A run that failed before this phase began counts with a rate of zero.
    phases = [run.report["phases"].get(phase_name, {}) for run in runs]

    def summarize_field(name: str, select_worst: Callable[[list[float]], float]) -> Figure:
        return Figure.summarize([phase.get(name, 0) for phase in phases], select_worst)

    return Row(
        workload=runs[0].workload,
        phase=phase_name,
        system=runs[0].system,
        run_count=len(runs),
        operations_per_second=summarize_field("operations_per_second", min),
        gigabytes_per_second=summarize_field("gigabytes_per_second", min),
        p50_ms=summarize_field("p50_ms", max),
        p99_ms=summarize_field("p99_ms", max),
        longest_stall_ms=summarize_field("longest_stall_ms", max),
        cpu_seconds_per_gigabyte=summarize_cpu_cost(runs),
        dropped_count=sum(phase.get("dropped_count", 0) for phase in phases),
        error_count=sum(run.report["error_count"] for run in runs),
        wrong_byte_count=sum(run.report["wrong_byte_count"] for run in runs),
        stale_result_count=sum(run.report["stale_result_count"] for run in runs),
    )


def summarize_runs(runs: Iterable[Run]) -> list[Row]:
    grouped_runs: dict[str, dict[str, list[Run]]] = defaultdict(lambda: defaultdict(list))
    phase_keys: dict[tuple[str, str], None] = {}
    for run in runs:
        grouped_runs[run.workload][run.system].append(run)
        phase_keys.update({(run.workload, name): None for name in run.get_measured_phases()})
    return [summarize_phase(phase_name, system_runs)
            for workload, phase_name in phase_keys
            for system_runs in grouped_runs[workload].values()]


def format_figure(figure: Figure | None) -> str:
    def format_number(value: float) -> str:
        return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"

    return f"{format_number(figure.median)} ({format_number(figure.worst)})" if figure else "-"


def format_table(rows: Iterable[Row]) -> str:
    """Returns a Markdown table whose figures read "median (worst run)"."""
    table = [
        ["Workload", "Phase", "System", "Operations/s", "GB/s", "p50 ms", "p99 ms",
         "Longest stall ms", "CPU s/GB", "Dropped", "Errors", "Wrong bytes", "Stale"],
        ["---"] * 3 + ["---:"] * 10,
    ]
    for row in rows:
        figures = [row.operations_per_second, row.gigabytes_per_second, row.p50_ms, row.p99_ms,
                   row.longest_stall_ms, row.cpu_seconds_per_gigabyte]
        counts = [row.dropped_count, row.error_count, row.wrong_byte_count, row.stale_result_count]
        table.append(
            [row.workload, row.phase, row.system, *map(format_figure, figures), *map(str, counts)])
    return "\n".join(f"| {' | '.join(cells)} |" for cells in table)
