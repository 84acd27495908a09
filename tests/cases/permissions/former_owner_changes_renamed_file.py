"""A container changes an open file after B has renamed or removed it and changed its owner."""

import itertools
import os
import subprocess
import sys

from case_containers import start_cluster_for_container
from case_setup import assert_correct, run_and_exit

# Once its input ends, makes each call twice on a descriptor, and prints those that succeed.
PROGRAM = """
import contextlib, os, sys
sys.stdin.read()
for function, *arguments in [(os.utime,), (os.fchmod, 0o644), (os.fchown, -1, os.getgid()),
                             (os.setxattr, "user.a", b"")]:
    for _ in range(2):
        with contextlib.suppress(OSError):
            function(int(sys.argv[1]), *arguments)
            print(function.__name__)
"""


def run_case() -> None:
    has_changed = False
    with start_cluster_for_container(mounts=2, size="64M") as cluster:
        a, b = cluster.get_mount_paths()
        for uid, is_removed in itertools.product((0, 1002), (False, True)):
            with open(b / "frame", "xb") as remote_file:
                os.fchown(remote_file.fileno(), uid, uid)
                with open(a / "frame", "rb") as file:
                    process = cluster.start_child(
                        "setpriv", f"--reuid={uid}", f"--regid={uid}", "--clear-groups",
                        "--bounding-set=-all", "--inh-caps=-all", sys.executable, "-c", PROGRAM,
                        str(file.fileno()), pass_fds=[file.fileno()], stdin=subprocess.PIPE,
                        stdout=subprocess.PIPE)
                    (b / "frame").unlink() if is_removed else (b / "frame").rename(b / "renamed")
                    os.fchown(remote_file.fileno(), 1001, 1001)
                    call_names = process.communicate()[0].split()
            assert process.returncode == 0
            print(f"uid={uid} is_removed={is_removed}: successful calls: {call_names}")
            has_changed |= bool(call_names)
    assert_correct(not has_changed)


if __name__ == "__main__":
    run_and_exit(run_case)
