"""A second volume is mounted on a directory of the first. The restart of the first daemon unmounts
it, its daemon and supervisor exit, and jobs then write to the directory below its mount point.
`fsync` succeeds, and no node that has the second volume sees the file.

replace_dead_mount() detaches the dead mount with all mounts below it. Promises P1 and TK7, and
docs/upgrades.md ("Only an unmount, SIGTERM or SIGINT uncovers that directory"). The control does
not kill the daemon.
"""

import os
import signal
import subprocess
import time

from case_calls import try_call
from case_setup import ARENAFS, IS_CONTROL, assert_correct, run_and_exit, start_cluster
from harness import wait_until
from takeovers import is_served, list_child_ids, start_daemon, stop_first_mount


def write_frame(path):
    with open(path, "wb", 0) as file:
        file.write(b"pixels")
        os.fsync(file.fileno())


def run_case():
    with start_cluster(mounts=2, size="64M") as outer, start_cluster(mounts=2, size="64M") as inner:
        stop_first_mount(outer)
        stop_first_mount(inner)
        supervisor = start_daemon(outer, "--restart")
        path = outer.get_mount_path(0) / "renders"
        path.mkdir()
        inner_supervisor = inner.start_child(ARENAFS, "mount", "--restart", "--name", "mount-0",
                                             "--config", inner.config_path, path)
        wait_until(lambda: is_served(path), "the inner volume is mounted")
        if not IS_CONTROL:
            generation = outer.get_member("mount-0")["generation"]
            os.kill(list_child_ids(supervisor.pid)[0], signal.SIGKILL)
            wait_until(lambda: "mount both again" in outer.read_log("mount-0")
                       or (outer.get_member("mount-0")["generation"] > generation
                           and is_served(path.parent)), "the restart has been refused or made")
        time.sleep(3)
        outcome = try_call(write_frame, path / "next")
        is_visible = (inner.get_mount_path(1) / "next").exists()
        print(f"write: {outcome}, visible in the inner volume: {is_visible}, "
              f"exit code of its supervisor: {inner_supervisor.poll()}")
        for process in (inner_supervisor, supervisor):
            process.terminate()
            process.wait(20)
        subprocess.run(["umount", "--lazy", "--quiet", path.parent])
        assert_correct(is_visible or outcome != "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
