"""Runs jobs in slave mount namespaces across a crash of the first mount's daemon."""

import os
import signal
import subprocess

from case_setup import IS_CONTROL
from harness import Cluster, wait_until
from takeovers import is_served, list_child_ids

SLAVE_PREFIX = ("unshare", "--mount", "--propagation", "slave")
REMOUNT_COMMAND = "mount --no-canonicalize --internal-only -o remount,bind"


class ShellJob:
    """A shell in a slave mount namespace, in which $1 is the first mount's path."""

    def __init__(self, cluster: Cluster, setup_command: str = "true") -> None:
        self.process = cluster.start_child(*SLAVE_PREFIX, "bash", "-s", cluster.get_mount_path(0),
                                           stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self.run_command(setup_command) == ""

    def run_command(self, command: str) -> str:
        """Returns the last line of the output of `command`."""
        assert self.process.stdin and self.process.stdout
        print(f'output=$({{ {command}; }} 2>&1); echo "${{output##*$\'\\n\'}}"',
              file=self.process.stdin, flush=True)
        return self.process.stdout.readline().removesuffix("\n")


def crash_daemon(cluster: Cluster, supervisor: subprocess.Popen[str]) -> None:
    """Waits for the restart. Has no effect in a control."""
    if IS_CONTROL:
        return
    start_count = cluster.read_log("mount-0").count("] mounted ")
    os.kill(list_child_ids(supervisor.pid)[0], signal.SIGKILL)
    wait_until(lambda: cluster.read_log("mount-0").count("] mounted ") > start_count
               and is_served(cluster.get_mount_path(0)), "the mount has restarted")
