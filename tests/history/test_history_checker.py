"""Validates the recorder and the checker together, on a local file system."""

import shutil
import signal
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from harness import wait_until
from history_run import HistoryRun

RECORDER_OPTIONS = ("--max-delay", 100, "--group-lifetime", 3)


@pytest.fixture
def run(scratch_directory: Path) -> Iterator[HistoryRun]:
    with HistoryRun(scratch_directory / "history") as history_run:
        yield history_run


@pytest.fixture
def test_directory(scratch_directory: Path) -> Path:
    (scratch_directory / "files").mkdir()
    return scratch_directory / "files"


def wait_for_records(run: HistoryRun, size: int) -> None:
    expected_size = run.get_recorded_size() + size
    wait_until(lambda: run.get_recorded_size() >= expected_size, "the history grew")


def test_local_file_system_has_no_violation(run: HistoryRun, test_directory: Path) -> None:
    paused, *_ = [run.start_recorder("local", test_directory, *RECORDER_OPTIONS) for _ in range(3)]
    killed = run.start_recorder("local", test_directory, *RECORDER_OPTIONS, "--no-large-writes")
    wait_for_records(run, 1_000_000)
    paused.send_signal(signal.SIGSTOP)
    killed.kill()
    killed.wait()
    wait_for_records(run, 1_000_000)
    paused.send_signal(signal.SIGCONT)
    wait_for_records(run, 1_000_000)
    run.stop_recorders()
    run.record_final_reads("local", test_directory)

    report = run.check_history()
    assert report["violations"] == []
    assert sum(result.endswith(" ok") for result in report["results"]) == 12
    assert {"RENAME ENOENT", "RMDIR ENOTEMPTY", "WRITE EEXIST"} <= report["results"].keys()


def test_unshared_directories_are_not_linearizable(run: HistoryRun, test_directory: Path) -> None:
    for node in ("first", "second"):
        (test_directory / node).mkdir()
        run.start_recorder(node, test_directory / node)
    wait_until(lambda: len({path.name.split(".")[1] for path in run.record_directory.iterdir()})
               == 2, "both recorders started")
    wait_for_records(run, 200_000)
    run.stop_recorders()
    assert run.check_history()["violations"]


def flip_bit(path: Path) -> None:
    data = bytearray(path.read_bytes())
    data[-1] ^= 1
    path.write_bytes(data)


def zero_file(path: Path) -> None:
    path.write_bytes(bytes(path.stat().st_size))


def repeat_contents(path: Path) -> None:
    path.write_bytes(path.read_bytes() * 2)


def remove_group(path: Path) -> None:
    shutil.rmtree(next(parent for parent in path.parents if parent.name.isdigit()))


@pytest.mark.parametrize("damage_file, message", [
    (flip_bit, "foreign or corrupt bytes"),
    (zero_file, "holds zeros"),
    (repeat_contents, "no linearization"),
    (Path.unlink, "no linearization"),
    (remove_group, "listed its directory"),
])
def test_final_reads_detect_damage(run: HistoryRun, test_directory: Path,
                                   damage_file: Callable[[Path], None], message: str) -> None:
    run.start_recorder("local", test_directory, "--groups", 20)
    wait_for_records(run, 200_000)
    run.stop_recorders()
    damage_file(next(path for path in test_directory.rglob("[ab]") if path.is_file()))
    run.record_final_reads("local", test_directory)
    [violation] = run.check_history()["violations"]
    assert message in violation
