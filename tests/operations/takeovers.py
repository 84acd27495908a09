"""Replaces the daemon of the first mount, and finds its processes."""

import fcntl
import os
import re
import signal
import subprocess
import termios
from pathlib import Path

from c_library import LIBC
from file_agent import FileAgent
from harness import ARENAFS, Cluster, get_thread_states, run_arenafs, wait_until

SUCCESS_PATTERN = re.compile(r"\(pid (\d+)\) has replaced .* a pause of (\d+) ms")
PREDECESSOR_SOCKET, TOKEN_DESCRIPTOR = 3, 4
SYS_PIDFD_GETFD = 438


def take_over(cluster: Cluster) -> int:
    """Returns the process ID of the new daemon."""
    output = run_arenafs("mount", "--takeover", cluster.get_mount_path(0)).stdout
    match = SUCCESS_PATTERN.search(output)
    assert match, output
    return int(match[1])


def start_takeover(cluster: Cluster, *arguments: str) -> subprocess.Popen[str]:
    return cluster.start_child(ARENAFS, "mount", "--takeover", *arguments,
                               cluster.get_mount_path(0), stdout=subprocess.PIPE,
                               stderr=subprocess.STDOUT)


def list_successor_ids(cluster: Cluster) -> list[int]:
    return list(map(int, re.findall(r"passing the mount to .* with pid=(\d+)",
                                    cluster.read_log("mount-0"))))


def can_still_fail(successor_id: int) -> bool:
    """Whether the paused successor has not taken the token yet."""
    text = Path(f"/proc/{successor_id}/fdinfo/{TOKEN_DESCRIPTOR}").read_text()
    return re.search(r"eventfd-count: +1\n", text) is not None


def list_child_ids(process_id: int) -> list[int]:
    """Omits watchdogs."""
    result = subprocess.run(["pgrep", "--parent", str(process_id), "--exact", "arenafs"],
                            stdout=subprocess.PIPE, text=True)
    return list(map(int, result.stdout.split()))


def pause_process(process_id: int) -> None:
    os.kill(process_id, signal.SIGSTOP)
    wait_until(lambda: get_thread_states(process_id).isdisjoint("RS"), "the process has stopped")


def has_unread_message(successor_id: int) -> bool:
    with (open(os.pidfd_open(successor_id)) as process,
          open(LIBC.syscall(SYS_PIDFD_GETFD, process.fileno(), PREDECESSOR_SOCKET, 0)) as stream):
        return fcntl.ioctl(stream, termios.FIONREAD, bytes(4)) != bytes(4)


def start_delayed_takeover(cluster: Cluster) -> tuple[subprocess.Popen[str], int]:
    """Returns the command and the successor. The takeover cannot pass step 2 before the caller
    resumes the block servers.
    """
    job = FileAgent(cluster)
    descriptor = job.run_call("open", cluster.get_mount_path(0), os.O_TMPFILE | os.O_WRONLY)
    # A write that cannot be committed delays the state.
    cluster.pause(*cluster.get_names("block-"))
    job.run_call("write_data", descriptor, "text", 1)
    known_count = len(list_successor_ids(cluster))
    command = start_takeover(cluster)
    [successor_id] = wait_until(lambda: list_successor_ids(cluster)[known_count:], "a successor")
    return command, successor_id


def wait_until_ready(cluster: Cluster, successor_id: int) -> None:
    wait_until(lambda: "FUSE protocol" in cluster.read_log("mount-0").rpartition("passing")[2]
               and "poll" in Path(f"/proc/{successor_id}/wchan").read_text(), "it is ready")


def pause_at_state(cluster: Cluster, daemon_id: int, successor_id: int) -> None:
    """Continues a delayed takeover until the state is sent, and pauses both daemons."""
    pause_process(successor_id)
    cluster.resume(*cluster.get_names("block-"))
    wait_until(lambda: has_unread_message(successor_id), "the state is sent")
    pause_process(daemon_id)


def pause_successor_before_token(cluster: Cluster, daemon_id: int) -> int:
    """Starts a takeover, and returns its successor when that and `daemon_id` are paused.

    The state has been sent by then, so the successor takes the mount as soon as it resumes.
    """
    _, successor_id = start_delayed_takeover(cluster)
    wait_until_ready(cluster, successor_id)
    pause_at_state(cluster, daemon_id, successor_id)
    return successor_id


def start_daemon(cluster: Cluster, *arguments: str) -> subprocess.Popen[str]:
    """Mounts A, which must be stopped. Returns the first process."""
    with open(cluster.directory / "log/mount-0.log", "a") as log:
        process = cluster.start_child(ARENAFS, "mount", *arguments, "--exclusive", "--name",
                                      "mount-0", "--config", cluster.config_path,
                                      cluster.get_mount_path(0), stderr=log)
    wait_until(lambda: is_served(cluster.get_mount_path(0)), "A is mounted")
    return process


def stop_first_mount(cluster: Cluster) -> None:
    """Also creates the file that is_served() reads."""
    (cluster.get_mount_path(1) / "frame").write_text("text")
    cluster.kill("mount-0", signal_number=signal.SIGTERM)


def is_served(mount_path: Path) -> bool:
    try:
        return (mount_path / "frame").read_text() == "text"
    except OSError:
        return False
