"""Runs every workload of arenafs-member-bench, and shows that its checks can fail."""

import json
import subprocess
from collections.abc import Callable
from typing import Any

import pytest
from harness import BUILD_DIRECTORY, TIMEOUT_SECONDS, Argument, Cluster


def run_member_bench(cluster: Cluster, *arguments: Argument) -> subprocess.CompletedProcess[str]:
    command = [BUILD_DIRECTORY / "arenafs-member-bench", "--config", cluster.config_path,
               "--members", 4, "--runtimes", 2, "--workers", 2, "--warmup", 0, "--duration", 0.5,
               *arguments]
    return subprocess.run(list(map(str, command)), capture_output=True, text=True,
                          timeout=TIMEOUT_SECONDS)


def get_report(cluster: Cluster, *arguments: Argument) -> Any:
    result = run_member_bench(cluster, *arguments)
    assert result.returncode == 0, result.stdout + result.stderr
    return json.loads(result.stdout)


def test_workloads_run_without_errors(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(mounts=0, arena_size="8M")
    assert "run populate first" in run_member_bench(cluster, "lookups").stderr
    get_report(cluster, "populate", "--files", 50)
    assert get_report(cluster, "lookups")["mutations_per_second"] == 0
    get_report(cluster, "mutations")
    report = get_report(cluster, "mix")
    assert report["p99_ms_by_second"] == [report["calls"]["all"]["p99_ms"]]
    get_report(cluster, "mix", "--rate", 500, "--hot-share", 0.5)
    get_report(cluster, "poll", "--writers", 1)
    cluster.run_command("fsck")


@pytest.mark.parametrize("extents", ["written", "shared", "unwritten"])
def test_lookups_detect_a_missing_file(start_cluster: Callable[..., Cluster], extents: str) -> None:
    cluster = start_cluster(mounts=1, arena_size="8M")
    get_report(cluster, "populate", "--files", 3, "--extents", extents)
    get_report(cluster, "populate", "--files", 6, "--extents", extents)
    paths = list((cluster.get_mount_path(0) / "member-bench/files/d0").iterdir())
    assert [path.stat().st_size for path in paths] == [1000] * 6
    get_report(cluster, "lookups")

    for path in paths:
        path.unlink()
    result = run_member_bench(cluster, "lookups")
    assert result.returncode == 1
    assert json.loads(result.stdout)["wrong_result_count"] > 0
