"""Replaces the daemon of the first mount, and finds its processes."""

import re
import subprocess
from pathlib import Path

from harness import ARENAFS, Cluster, run_arenafs

SUCCESS_PATTERN = re.compile(r"\(pid (\d+)\) has replaced .* a pause of (\d+) ms")
TOKEN_DESCRIPTOR = 4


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
