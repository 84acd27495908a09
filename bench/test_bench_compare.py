import json
import subprocess
import sys
from pathlib import Path

from summary import Figure, Run, summarize_runs

# Serves a local directory, and logs each start.
LAUNCHER = """#!/bin/sh -e
[ "$1" = up ] || exit 0
echo "$LABEL" >>"$0.log"
[ "$LABEL" != broken ]
mkdir "$2/mnt"
ln -s "$3" "$2/mnt/0"
ln -s "$3" "$2/mnt/1"
: >"$2/pids"
"""


def test_systems_alternate_and_a_failure_keeps_the_other_results(tmp_path):
    launcher = tmp_path / "launcher"
    launcher.write_text(LAUNCHER)
    launcher.chmod(0o755)
    names = ["first", "broken", "last"]
    result = subprocess.run(
        [sys.executable, Path(__file__).with_name("compare.py"),
         *(f"--peer={name} LABEL={name} {launcher}" for name in names),
         "--workload", "hot-directory --rate 50", "--duration", "0.2", "--repeats", "2",
         "--mounts", "2", "--state-dir", tmp_path, "--disk-dir", tmp_path,
         "--json", tmp_path / "result.json"], capture_output=True, text=True, timeout=120)

    assert result.returncode == 1
    assert (tmp_path / "launcher.log").read_text().split() == names * 2
    assert "| creates | last |" in result.stdout and "Failed: broken, run 2" in result.stdout
    runs = json.loads((tmp_path / "result.json").read_text())["runs"]
    assert [run["report"]["phases"]["creates"]["operation_count"] for run in runs] == [10] * 4
    assert not list(tmp_path.glob("arenafs-compare.*"))


def test_worst_run_has_the_lowest_rate_and_the_highest_cost():
    def make_run(value):
        phase = {"operations_per_second": value, "p99_ms": value, "read_byte_count": 10**9,
                 "written_byte_count": 10**9}
        report = {"phases": {"frames": phase, "setup": phase}, "error_count": 1,
                  "wrong_byte_count": 0, "stale_result_count": 0}
        return Run("system", "farm", 0, report, cpu_seconds=value, machine_cpu_seconds=0)

    [row] = summarize_runs(map(make_run, [20, 90, 10]))
    assert row.operations_per_second == Figure(median=20, worst=10)
    assert row.p99_ms == Figure(median=20, worst=90)
    assert row.cpu_seconds_per_gigabyte == Figure(median=10, worst=45)
    assert row.error_count == 3


def test_limits_run_only_streams_on_the_relay(tmp_path):
    stream = "stream --stream-size 12MB"
    subprocess.run(
        [sys.executable, Path(__file__).with_name("compare.py"), "--limits", "--workload", "farm",
         "--workload", stream, "--duration", "0.2", "--repeats", "1", "--mounts", "2",
         "--state-dir", tmp_path, "--json", tmp_path / "result.json"], check=True, timeout=120)

    result = json.loads((tmp_path / "result.json").read_text())
    [run] = result["runs"]
    assert (run["system"], run["workload"]) == ("relay", stream)
    assert run["report"]["error_messages"] == []
    assert run["report"]["phases"]["single_read"]["read_byte_count"] >= 4_000_000
    assert result["disk_limits"][0]["log syncs/s"] > 0
    assert not list(tmp_path.glob("arenafs-compare.*"))
