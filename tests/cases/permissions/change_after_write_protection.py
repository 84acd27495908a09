"""A user's rename on A takes effect after B has made the directory read-only and listed it (P2)."""

import contextlib
import os
import time
import traceback

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts


USER_ID = 61001
ROUND_COUNT = 10


def start_user_process(directory, ready_writer):
    """Starts a process that polls `directory`/shot for 1 s, and then tries to move it out."""
    pid = os.fork()
    if pid != 0:
        return pid
    try:
        os.setgroups([])
        os.setgid(USER_ID)
        os.setuid(USER_ID)
        deadline = time.monotonic() + 1
        while time.monotonic() < deadline:
            os.stat(directory + "/shot")
            time.sleep(0.002)
        os.write(ready_writer, b".")
        with contextlib.suppress(PermissionError):
            os.rename(directory + "/shot", directory + "-trash/shot")
        os._exit(0)
    except BaseException:
        traceback.print_exc()
        os._exit(2)


def run_round(user_directory, root_directory):
    """Returns whether the entries changed after chmod and a complete listing had returned."""
    for path in (root_directory, root_directory + "/shot", root_directory + "-trash"):
        os.mkdir(path)
        os.chmod(path, 0o777)
    ready_reader, ready_writer = os.pipe()
    user_pid = start_user_process(user_directory, ready_writer)
    os.close(ready_writer)
    os.read(ready_reader, 1)
    os.close(ready_reader)
    time.sleep(0.005)
    os.chmod(root_directory, 0o555)
    expected_names = os.listdir(root_directory)
    if os.waitpid(user_pid, 0)[1] != 0:
        raise RuntimeError("the unprivileged process failed")
    return os.listdir(root_directory) != expected_names


def check_write_protection():
    with start_mounts("--size", "256M") as (_, a, b):
        # With --control, chmod runs on the user's mount, where the kernel's directory lock orders
        # it.
        root_mount = a if IS_CONTROL else b
        changed_count = sum(
            run_round(f"{a}/{index}", f"{root_mount}/{index}") for index in range(ROUND_COUNT)
        )
    print(
        f"directories of mode 0555 that lost an entry to uid {USER_ID}: {changed_count} of"
        f" {ROUND_COUNT}"
    )
    assert_correct(changed_count == 0)


if __name__ == "__main__":
    run_and_exit(check_write_protection)
