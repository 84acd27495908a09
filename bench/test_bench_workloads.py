"""Runs arenafs-bench on symbolic links to one local directory, in place of mounts."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path
from tempfile import gettempdir

import pytest

from compare import DEFAULT_BENCH_PATH
from systems import create_temporary_directory

FRAMES = ["--input-size", "2MiB", "--min-frame-size", "20KB", "--max-frame-size", "200KB"]
FARM = [*FRAMES, "--modules", "8"]


class Bench:
    def __init__(self, directory):
        self.root = directory / "volume" / "arenafs-bench"
        self.manifest = directory / "manifest.jsonl"
        self.mounts = [directory / "mount0", directory / "mount1"]
        self.processes = []
        self.root.parent.mkdir()
        for mount in self.mounts:
            mount.symlink_to(self.root.parent)

    def start_command(self, command, *arguments):
        self.processes.append(subprocess.Popen(
            [DEFAULT_BENCH_PATH, command, *self.mounts, "--threads", "2", "--json", *arguments],
            stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True))
        return self.processes[-1]

    def run_command(self, command, *arguments, exit_code=0):
        return wait_for_report(self.start_command(command, *arguments), exit_code)

    def record_frames(self):
        """Returns the paths of the frames that remain after 20 were written."""
        self.run_command("farm", *FARM, "--rate", "100", "--duration", "0.2",
                         "--manifest", self.manifest)
        return sorted((self.root / "frames").iterdir())

    def verify_manifest(self, exit_code):
        return self.run_command("verify", "--manifest", self.manifest, exit_code=exit_code)


def wait_for_report(process, exit_code):
    output, errors = process.communicate(timeout=120)
    assert process.returncode == exit_code, errors + output
    return json.loads(output)


def wait_until(predicate):
    deadline = time.monotonic() + 60
    while not predicate():
        assert time.monotonic() < deadline
        time.sleep(0.01)


def flip_bit(path, offset):
    data = bytearray(path.read_bytes())
    data[offset] ^= 1
    path.write_bytes(data)


@pytest.fixture
def bench():
    # Unlike tmp_path, other users can enter this directory.
    with create_temporary_directory(Path(gettempdir())) as directory:
        instance = Bench(directory)
        yield instance
        for process in instance.processes:
            process.kill()
            process.communicate()


@pytest.mark.parametrize("workload, arguments, directory, phase_names", [
    ("farm", FARM, "frames", ["frames"]),
    ("job-start", ["--modules", "8"], "packages", ["jobs", "publications"]),
    ("playback", ["--frame-size", "100KB", "--with-farm", *FARM], "sequences",
     ["playback", "recording", "frames"]),
    ("hot-directory", ["--retain", "3"], "hot-directory", ["creates", "listings"]),
    ("stream", ["--stream-size", "9MB"], "streams",
     ["write", "read", "single_write", "single_read"]),
    ("studio-job-start", ["--busy-threads", "1"], "studio", ["jobs", "publications"]),
    ("studio-farm", FRAMES, "studio", ["frames", "publications"]),
])
def test_workload_succeeds_and_deletes_its_output(
        bench, workload, arguments, directory, phase_names):
    report = bench.run_command(workload, "--duration", "1", *arguments)
    for name in phase_names:
        phase = report["phases"][name]
        assert phase["operation_count"] + phase["dropped_count"] > 0
        for parts in (phase["timeline"], phase["mounts"].values()):
            assert sum(part["operation_count"] for part in parts) == phase["operation_count"]
    assert not list((bench.root / directory).iterdir())


def test_concurrent_instances_prepare_and_share_the_inputs(bench):
    processes = [bench.start_command("farm", *FARM, "--rate", "40", "--duration", "0.5")
                 for _ in range(3)]
    for process in processes:
        assert wait_for_report(process, 0)["phases"]["frames"]["operation_count"] == 20
    assert not list(bench.root.rglob(".*"))


def test_corrupt_input_fails_the_farm(bench):
    bench.run_command("farm", "--prepare-only", *FARM)
    for path in bench.root.glob("media-*/plates/*"):
        flip_bit(path, -1)
    report = bench.run_command("farm", *FARM, "--rate", "20", "--duration", "0.2", exit_code=1)
    assert report["wrong_byte_count"] == 4
    assert report["phases"]["frames"]["operation_count"] == 0


def test_job_reports_wrong_bytes_to_the_runner(bench):
    bench.run_command("studio-farm", "--prepare-only", *FRAMES)
    for path in bench.root.glob("media-*/plates/*"):
        flip_bit(path, -1)
    report = bench.run_command(
        "studio-farm", *FRAMES, "--rate", "20", "--duration", "0.2", exit_code=1)
    assert report["wrong_byte_count"] == 4
    assert report["phases"]["frames"]["operation_count"] == 0


def test_job_does_not_own_its_inputs(bench):
    bench.run_command("studio-farm", "--prepare-only", *FRAMES)
    next(bench.root.glob("media-*/plates")).chmod(0o700)
    report = bench.run_command(
        "studio-farm", *FRAMES, "--rate", "20", "--duration", "0.2", exit_code=1)
    assert report["errors_by_errno"] == {"EACCES": 4}


def test_frame_that_another_mount_cannot_read_does_not_count(bench, tmp_path):
    bench.run_command("farm", "--prepare-only", *FARM)
    (bench.root / "frames").mkdir()
    bench.mounts[1].unlink()
    subprocess.run(["cp", "-a", bench.root.parent, bench.mounts[1]], check=True)
    report = bench.run_command("farm", *FARM, "--rate", "20", "--duration", "0.2", exit_code=1)
    assert report["phases"]["frames"]["operation_count"] == 0
    assert report["errors_by_errno"] == {"ENOENT": 4}
    assert report["errors_by_mount"] == {str(mount): 2 for mount in bench.mounts}


def test_superseded_package_version_is_a_stale_result(bench):
    process = bench.start_command("job-start", "--modules", "8", "--duration", "100")
    wait_until(lambda: list(bench.root.glob("packages/*/3")))
    package = next(bench.root.glob("packages/*/3")).parent
    while not (package / "6").exists():
        assert process.poll() is None
        (package / "stale").symlink_to("1")
        (package / "stale").rename(package / "latest")
        time.sleep(0.01)
    process.send_signal(signal.SIGTERM)
    report = wait_for_report(process, 1)
    assert report["stale_result_count"] > 0
    assert report["error_count"] == report["wrong_byte_count"] == 0


def test_manifest_covers_every_frame_on_every_mount(bench):
    paths = bench.record_frames()
    phases = bench.verify_manifest(exit_code=0)["phases"]
    assert phases["files"]["operation_count"] == 2 * len(paths) > 0
    assert phases["deletions"]["operation_count"] == 2 * (20 - len(paths)) > 0


@pytest.mark.parametrize("damage_frame", [
    pytest.param(lambda path, _: flip_bit(path, 10_000), id="flipped-bit"),
    pytest.param(lambda path, _: os.truncate(path, 4096), id="truncated"),
    pytest.param(lambda path, _: os.truncate(path, path.stat().st_size + 1), id="extended"),
    pytest.param(lambda path, other: path.write_bytes(other.read_bytes()), id="foreign-content"),
    pytest.param(lambda path, _: path.write_bytes(
        path.read_bytes()[:512] + bytes(8640) + path.read_bytes()[9152:]), id="stale-table"),
])
def test_verify_detects_wrong_bytes(bench, damage_frame):
    damage_frame(*bench.record_frames()[:2])
    assert bench.verify_manifest(exit_code=1)["wrong_byte_count"] > 0


def test_verify_detects_lost_and_restored_frames(bench):
    lost_path = bench.record_frames()[0]
    records = [json.loads(line) for line in bench.manifest.read_text().splitlines()]
    deleted_path = next(record["path"] for record in records if record["event"] == "deleted")
    lost_path.rename(bench.root / deleted_path)
    assert bench.verify_manifest(exit_code=1)["errors_by_errno"] == {"ENOENT": 2, "EEXIST": 2}


def test_run_survives_the_loss_of_its_mounts(bench):
    process = bench.start_command("farm", *FARM, "--duration", "100", "--manifest", bench.manifest)
    wait_until(lambda: bench.manifest.exists() and "deleted" in bench.manifest.read_text())
    for mount in bench.mounts:
        mount.unlink()
    time.sleep(1)
    for mount in bench.mounts:
        mount.symlink_to(bench.root.parent)
    manifest_size = bench.manifest.stat().st_size
    wait_until(lambda: bench.manifest.stat().st_size > manifest_size)
    process.send_signal(signal.SIGINT)
    report = wait_for_report(process, 1)
    assert report["is_interrupted"] and report["errors_by_errno"]["ENOENT"] > 0
    assert bench.verify_manifest(exit_code=0)["phases"]["deletions"]["operation_count"] > 0


def test_blocked_system_call_is_reported_after_the_timeout(bench):
    path = bench.record_frames()[0]
    path.unlink()
    os.mkfifo(path)
    report = bench.run_command(
        "verify", "--manifest", bench.manifest, "--timeout", "2", exit_code=1)
    assert report["errors_by_errno"] == {"ETIMEDOUT": 2}


@pytest.mark.parametrize("arguments, expected_message", [
    (["farm", "--duration", "nan"], "--duration"),
    (["farm", "--threads", "0"], "--threads"),
    (["farm", "--min-frame-size", "50MB"], "exceeds --max-frame-size"),
    (["farm", "--exclude-reader", "2"], "--exclude-reader=2"),
    (["farm", "--manifest", "mount1/manifest"], "is inside MOUNT"),
    (["farm", "--manifest", "absent/manifest"], "No such file"),
    (["verify", "--manifest", "malformed"], "line 1"),
])
def test_bad_argument_is_named_and_changes_nothing(
        bench, monkeypatch, arguments, expected_message):
    monkeypatch.chdir(bench.mounts[0].parent)
    Path("malformed").write_text('{"event": "acknowledged"}\n')
    process = bench.start_command(*arguments)
    assert expected_message in process.communicate(timeout=60)[1]
    assert process.returncode == 2
    assert not bench.root.exists()
