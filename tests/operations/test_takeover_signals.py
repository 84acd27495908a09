"""Kills or stops each process at each step of a takeover. docs/upgrades.md numbers the steps."""

import errno
import os
import signal
import subprocess
from contextlib import suppress
from enum import Enum, auto

import pytest

from file_agent import FileAgent
from harness import TIMEOUT_SECONDS, Cluster, get_process_state, list_mount_points, wait_until
from system_calls import requires_root
from takeovers import (can_still_fail, is_served, list_child_ids, pause_at_state, pause_process,
                       start_daemon, start_delayed_takeover, stop_first_mount, wait_until_ready)

pytestmark = requires_root


class Effect(Enum):
    NONE = auto()
    STOP = auto()
    CRASH = auto()


def get_effect(target: str, signal_number: int, step: int) -> Effect:
    is_serving = target == ("successor" if step == 4 else "daemon")
    if signal_number == signal.SIGTERM:
        return Effect.STOP if is_serving or target in ("daemon", "supervisor") else Effect.NONE
    return Effect.CRASH if is_serving and step != 3 else Effect.NONE


def hold_takeover(cluster: Cluster, daemon_id: int, step: int) -> tuple[subprocess.Popen[str], int]:
    """Returns the command and the successor. Either daemon can be paused."""
    command, successor_id = start_delayed_takeover(cluster)
    if step == 1:
        pause_process(successor_id)
    else:
        wait_until_ready(cluster, successor_id)
    if step >= 3:
        pause_at_state(cluster, daemon_id, successor_id)
        if has_exited(successor_id) or not can_still_fail(successor_id):
            send_signal((daemon_id,), signal.SIGCONT)
            pytest.skip("the old daemon's timeout of 2 s has passed before its pause")
    if step == 4:
        os.kill(successor_id, signal.SIGCONT)
        wait_until(lambda: "] mounted " in cluster.read_log("mount-0").rpartition("passing")[2],
                   "the successor has taken the mount")
    return command, successor_id


def send_signal(process_ids: tuple[int, ...], signal_number: int) -> None:
    for process_id in process_ids:
        with suppress(ProcessLookupError):
            os.kill(process_id, signal_number)


def has_exited(process_id: int) -> bool:
    return get_process_state(process_id) in "XZ"


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM], ids=["kill", "term"])
@pytest.mark.parametrize("step", [1, 2, 3, 4])
@pytest.mark.parametrize("target, restarts", [
    ("command", False), ("daemon", False), ("successor", False),
    ("supervisor", True), ("daemon", True), ("successor", True)])
def test_signal_during_takeover(cluster: Cluster, target: str, restarts: bool, step: int,
                                signal_number: int) -> None:
    mount_path = cluster.get_mount_path(0)
    stop_first_mount(cluster)
    first_process = start_daemon(cluster, *["--restart"] * restarts)
    [daemon_id] = list_child_ids(first_process.pid) if restarts else [first_process.pid]
    job = FileAgent(cluster)
    descriptor = job.run_call("open", mount_path / "frame", os.O_RDONLY)
    command, successor_id = hold_takeover(cluster, daemon_id, step)
    daemon_ids = (successor_id, daemon_id)

    os.kill({"command": command.pid, "daemon": daemon_id, "successor": successor_id,
             "supervisor": first_process.pid}[target], signal_number)
    send_signal(daemon_ids, signal.SIGCONT)
    cluster.resume(*cluster.get_names("block-"))
    command.wait(TIMEOUT_SECONDS)

    effect = get_effect(target, signal_number, step)
    if effect == Effect.NONE:
        assert job.run_call("read_data", descriptor, 10) == b"text".hex()
        (mount_path / "next").write_text("next")
        assert (cluster.get_mount_path(1) / "next").read_text() == "next"
        assert cluster.get_status()["fence_count"] == 0
        send_signal(daemon_ids, signal.SIGTERM)
    elif effect == Effect.STOP:
        assert first_process.wait(TIMEOUT_SECONDS) == 0
        assert not list_mount_points(mount_path)
        assert cluster.get_member("mount-0")["state"] == "left"
    else:
        assert job.try_call("read_data", descriptor, 10).error_number in (errno.ENOTCONN,
                                                                          errno.ECONNABORTED)
        if restarts:
            wait_until(lambda: is_served(mount_path), "A is mounted again")
            first_process.terminate()
        assert (first_process.wait(TIMEOUT_SECONDS) == 0) == restarts
        assert list_mount_points(mount_path) == ([] if restarts else [mount_path])
    wait_until(lambda: all(map(has_exited, daemon_ids)), "both daemons have exited")
