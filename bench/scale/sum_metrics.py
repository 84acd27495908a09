#!/usr/bin/python3
"""Prints the store operations of many mounts between two copies of each one's /metrics page."""

import argparse
import json
import re
from collections import Counter
from pathlib import Path

HISTOGRAM_NAME = "arenafs_member_store_request_duration_seconds"
COUNTER_NAMES = ("arenafs_mount_metadata_cache_hits_total", "arenafs_member_array_read_bytes_total",
                 "arenafs_member_array_written_bytes_total", "arenafs_member_fences_total")


def sum_samples(paths: list[Path]) -> Counter[str]:
    totals: Counter[str] = Counter()
    for path in paths:
        text = re.sub(r'(volume|role|name)="[^"]*",?', "", path.read_text()).replace("{}", "")
        for name, value in re.findall(r"^(arenafs_\S+) ([\d.e+]+)$", text, re.M):
            totals[name] += int(float(value))
    return totals


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--before", type=Path, nargs="+", required=True)
    parser.add_argument("--after", type=Path, nargs="+", required=True)
    parser.add_argument("--seconds", type=float, required=True, help="between the copies")
    arguments = parser.parse_args()
    increases = sum_samples(arguments.after) - sum_samples(arguments.before)
    rates = {name: round(increases[name] / arguments.seconds, 3) for name in COUNTER_NAMES}
    for operation in ("query", "mutation"):
        count = increases[f'{HISTOGRAM_NAME}_count{{operation="{operation}"}}']
        rates[operation] = round(count / arguments.seconds)
        pattern = re.compile(rf'{HISTOGRAM_NAME}_bucket{{operation="{operation}",le="(.*)"}}')
        for percent in (50, 99):
            rates[f"{operation}_p{percent}_upper_bound_seconds"] = min(
                float(match[1]) for name, value in increases.items()
                if (match := pattern.match(name)) and value >= count * percent / 100)
    print(json.dumps(rates))


if __name__ == "__main__":
    main()
