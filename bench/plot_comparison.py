#!/usr/bin/python3
"""Draws the JSON file of compare.py as a bar chart. Needs python3-matplotlib."""

import argparse
import json
from collections import defaultdict
from pathlib import Path
from typing import Any

from matplotlib import pyplot  # type: ignore

# The field and the title of each phase that is drawn.
PANELS = {
    ("farm", "frames"): ("operations_per_second", "farm, frames/s"),
    ("job-start", "jobs"): ("operations_per_second", "job-start, jobs/s"),
    ("hot-directory", "creates"): ("operations_per_second", "hot-directory, creates/s"),
    ("stream", "write"): ("gigabytes_per_second", "stream write, GB/s"),
    ("stream", "read"): ("gigabytes_per_second", "stream read, GB/s"),
    ("stream", "single_read"): ("gigabytes_per_second", "one stream read, GB/s"),
}
COLORS = {"arenafs": "#1f6fb4", "baseline": "#9cc3e6", "relay": "#444444"}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("json_paths", type=Path, nargs="+", metavar="JSON")
    parser.add_argument("--output", type=Path, required=True, help="a .png or .svg file")
    arguments = parser.parse_args()
    rows: dict[tuple[str, str], list[Any]] = defaultdict(list)
    for path in arguments.json_paths:
        for row in json.loads(path.read_text())["rows"]:
            rows[row["workload"], row["phase"]].append(row)

    figure, axes = pyplot.subplots(2, 3, figsize=(13, 6), layout="constrained")
    for axis, (key, (field, title)) in zip(axes.flat, PANELS.items()):
        panel_rows = sorted(rows[key], key=lambda row: float(row[field]["median"]))
        names = [row["system"] for row in panel_rows]
        medians = [row[field]["median"] for row in panel_rows]
        bars = axis.barh(names, medians, color=[COLORS.get(name, "#bbbbbb") for name in names])
        axis.plot([row[field]["worst"] for row in panel_rows], names, "|", color="#d62728")
        axis.bar_label(bars, [f"{value:,.{0 if value >= 100 else 1}f}" for value in medians],
                       padding=3)
        axis.set(title=title, xticks=[], xmargin=0.18)
        axis.spines[["top", "right", "bottom"]].set_visible(False)
    figure.supxlabel("Bars are medians, and red marks the worst runs. Longer is better.", size=10)
    figure.savefig(arguments.output, dpi=80)


if __name__ == "__main__":
    main()
