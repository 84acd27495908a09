#!/usr/bin/python3
"""Adds up the JSON reports of concurrent `arenafs-bench` runs on several machines."""

import argparse
import json
import statistics
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

FAILURE_KEYS = ("error_count", "wrong_byte_count", "stale_result_count")
RATE_KEYS = ("operations_per_second", "gigabytes_per_second", "metadata_calls_per_second")


def sum_reports(reports: list[Any]) -> dict[str, Any]:
    phases = defaultdict(list)
    errors: Counter[str] = Counter()
    for report in reports:
        errors.update(report["errors_by_errno"])
        for name, phase in report["phases"].items():
            if name not in ("setup", "cleanup") and phase["operation_count"] > 0:
                phases[name].append(phase)
    summary: dict[str, Any] = {"report_count": len(reports), "errors_by_errno": errors}
    summary |= {key: sum(report[key] for report in reports) for key in FAILURE_KEYS}
    for name, parts in phases.items():
        summary[name] = {key: round(sum(part[key] for part in parts), 2) for key in RATE_KEYS} | {
            "operation_count": sum(part["operation_count"] for part in parts),
            "median_p99_ms": statistics.median(part["p99_ms"] for part in parts),
            "max_ms": max(part["max_ms"] for part in parts)}
    return summary


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reports", type=Path, nargs="+")
    reports = [json.loads(path.read_text()) for path in parser.parse_args().reports]
    print(json.dumps(sum_reports(reports)))


if __name__ == "__main__":
    main()
