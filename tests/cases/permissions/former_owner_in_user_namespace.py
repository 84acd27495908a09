"""After a chown on B, the former owner on A changes the mode and takes the inode back from a user
namespace.
"""

import contextlib
import ctypes
import os
import stat
import time
import traceback

from c_library import LIBC
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts


FORMER_OWNER_ID = 61001
NEW_OWNER_ID = 61002
ROUND_COUNT = 20
CLONE_NEWUSER = 0x10000000
PR_SET_DUMPABLE = 4


def become_former_owner():
    """Drops all privileges. Without --control, then does what `unshare --map-current-user` does."""
    os.setgroups([])
    os.setgid(FORMER_OWNER_ID)
    os.setuid(FORMER_OWNER_ID)
    if IS_CONTROL:
        return
    LIBC.prctl(PR_SET_DUMPABLE, 1, 0, 0, 0)
    if LIBC.unshare(CLONE_NEWUSER) != 0:
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWUSER)")
    mapping = f"{FORMER_OWNER_ID} {FORMER_OWNER_ID} 1"
    for name, value in (("setgroups", "deny"), ("uid_map", mapping), ("gid_map", mapping)):
        with open("/proc/self/" + name, "w") as file:
            file.write(value)


def repeat_change(descriptor, change):
    """Repeats `change` for 0.15 s, or until it succeeds. Another process calls fstat once
    meanwhile.
    """
    helper_pid = os.fork()
    if helper_pid == 0:
        time.sleep(0.05)
        os.fstat(descriptor)
        os._exit(0)
    deadline = time.monotonic() + 0.15
    while time.monotonic() < deadline:
        with contextlib.suppress(PermissionError):
            change(descriptor)
            break
    os.waitpid(helper_pid, 0)


def run_round(path_a, path_b, is_directory, change):
    """Returns the inode's status after the former owner's attempts, which start after chown has
    returned.
    """
    (os.mkdir if is_directory else os.mknod)(path_b, 0o700)
    os.chown(path_b, FORMER_OWNER_ID, FORMER_OWNER_ID)
    ready_reader, ready_writer = os.pipe()
    start_reader, start_writer = os.pipe()
    pid = os.fork()
    if pid == 0:
        try:
            become_former_owner()
            descriptor = os.open(path_a, os.O_RDONLY)
            os.write(ready_writer, b".")
            os.read(start_reader, 1)
            repeat_change(descriptor, change)
            os._exit(0)
        except BaseException:
            traceback.print_exc()
            os._exit(2)
    os.close(ready_writer)
    os.read(ready_reader, 1)
    os.chmod(path_b, 0o500)
    os.stat(path_a)
    os.chown(path_b, NEW_OWNER_ID, NEW_OWNER_ID)
    os.write(start_writer, b".")
    if os.waitpid(pid, 0)[1] != 0:
        raise RuntimeError("the unprivileged process failed")
    for descriptor in (ready_reader, start_reader, start_writer):
        os.close(descriptor)
    return os.stat(path_b)


def check_former_owner():
    changed_mode_count = changed_owner_count = 0
    with start_mounts("--size", "256M") as (_, a, b):
        for index in range(ROUND_COUNT):
            status = run_round(
                f"{a}/file{index}",
                f"{b}/file{index}",
                False,
                lambda descriptor: os.fchmod(descriptor, 0o666),
            )
            changed_mode_count += stat.S_IMODE(status.st_mode) != 0o500
            status = run_round(
                f"{a}/directory{index}",
                f"{b}/directory{index}",
                True,
                lambda descriptor: os.fchown(descriptor, FORMER_OWNER_ID, FORMER_OWNER_ID),
            )
            changed_owner_count += status.st_uid != NEW_OWNER_ID
    print(
        f"files of uid {NEW_OWNER_ID} that uid {FORMER_OWNER_ID} set to 0666:"
        f" {changed_mode_count} of {ROUND_COUNT}"
    )
    print(
        f"directories that uid {FORMER_OWNER_ID} took back: {changed_owner_count} of {ROUND_COUNT}"
    )
    assert_correct(changed_mode_count + changed_owner_count == 0)


if __name__ == "__main__":
    run_and_exit(check_former_owner)
