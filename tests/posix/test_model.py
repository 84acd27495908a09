"""Random operations by several users on several mounts give the results of a local file system."""

import collections
import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from harness import TIMEOUT_SECONDS
from progress import ProgressDeadline
from system_calls import requires_root

pytestmark = [requires_root, pytest.mark.cluster_flags(mounts=3, size="4G")]


def start_model_run(cluster, seed, operation_count, directories):
    reference_directory = cluster.directory.with_name(f"reference-{seed}")
    reference_directory.mkdir()
    return cluster.start_child(
        sys.executable, Path(__file__).with_name("model_run.py"), seed, operation_count,
        reference_directory, *directories, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
        env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)})


@pytest.mark.parametrize("seed_count, operation_count", [
    (3, 2000), pytest.param(20, 50_000, marks=pytest.mark.long)])
def test_mounts_match_a_local_file_system(cluster, mounts, seed_count, operation_count):
    runs = {}
    for seed in range(seed_count):
        directories = [mount_path / str(seed) for mount_path in mounts]
        directories[0].mkdir()
        runs[seed] = start_model_run(cluster, seed, operation_count, directories)
    outcome_counts = collections.defaultdict(collections.Counter)
    for seed, run in runs.items():
        deadline = ProgressDeadline(TIMEOUT_SECONDS * operation_count / 2000)
        output, error_output = deadline.wait_for_output(run)
        assert run.returncode == 0, f"seed={seed}\n{error_output}"
        for operation_name, counts in json.loads(output).items():
            outcome_counts[operation_name].update(counts)
    print(*outcome_counts.items(), sep="\n")
    assert sum(counts.total() for counts in outcome_counts.values()) == seed_count * operation_count
    assert [name for name, counts in outcome_counts.items() if not counts["success"]] == []


def test_model_detects_incoherent_mounts(cluster, mounts):
    directories = [mounts[0] / "first", mounts[1] / "second"]
    for directory in directories:
        directory.mkdir()
    run = start_model_run(cluster, 0, 3000, directories)
    _, error_output = ProgressDeadline(TIMEOUT_SECONDS).wait_for_output(run)
    assert run.returncode == 1 and "expected=" in error_output
