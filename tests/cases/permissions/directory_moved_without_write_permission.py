"""A user moves another user's read-only directory to a new parent by racing renames on two mounts.
"""

import contextlib
import os
import signal
import time
import traceback

from c_library import LIBC
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts


USER_ID = 61001
DURATION_SECONDS = 10
AT_FDCWD = -100
RENAME_EXCHANGE = 2


def start_user_process(function, mount):
    pid = os.fork()
    if pid != 0:
        return pid
    try:
        os.setgroups([])
        os.setgid(USER_ID)
        os.setuid(USER_ID)
        function(mount)
        os._exit(0)
    except BaseException:
        traceback.print_exc()
        os._exit(2)


def exchange_names(mount):
    """A rename within one parent needs no write permission on the renamed directory."""
    while True:
        LIBC.renameat2(
            AT_FDCWD,
            f"{mount}/show/published".encode(),
            AT_FDCWD,
            f"{mount}/show/own".encode(),
            RENAME_EXCHANGE,
        )


def move_entry(mount):
    """Moves show/own to another parent and back, until the moved entry is root's directory."""
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        with contextlib.suppress(PermissionError):
            os.rename(mount + "/show/own", mount + "/home/moved")
            if os.stat(mount + "/home/moved").st_uid == 0:
                return
            os.rename(mount + "/home/moved", mount + "/show/own")


def check_move():
    with start_mounts("--size", "256M") as (_, a, b):
        for name, mode in (("show", 0o777), ("home", 0o777), ("show/published", 0o555)):
            os.mkdir(f"{a}/{name}")
            os.chmod(f"{a}/{name}", mode)
        os.mknod(a + "/show/own")
        os.chown(a + "/show/own", USER_ID, USER_ID)
        # With --control, both processes use one mount.
        exchanger_pid = start_user_process(exchange_names, a if IS_CONTROL else b)
        status = os.waitpid(start_user_process(move_entry, a), 0)[1]
        os.kill(exchanger_pid, signal.SIGKILL)
        os.waitpid(exchanger_pid, 0)
        if status != 0:
            raise RuntimeError("the unprivileged process failed")
        was_moved = os.path.isdir(b + "/home/moved")
    print(f"uid {USER_ID} moved root's directory of mode 0555 to another parent: {was_moved}")
    assert_correct(not was_moved)


if __name__ == "__main__":
    run_and_exit(check_move)
