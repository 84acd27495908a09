"""Root of a user namespace gets EPERM in a sticky directory, and its ACL change clears
set-group-ID.
"""

import contextlib
import os
import stat
import struct
import traceback

from c_library import LIBC
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts


FIRST_MAPPED_ID = 61000
CLONE_NEWUSER = 0x10000000
ACL_ENTRIES = [(1, 7, -1), (2, 5, 5), (4, 7, -1), (16, 7, -1), (32, 5, -1)]
ACL = struct.pack("I", 2) + b"".join(struct.pack("HHi", *entry) for entry in ACL_ENTRIES)


def run_as_container_root(function):
    """Runs `function` as root of a namespace that maps 100 IDs, or with --control as the
    real root.
    """
    ready_reader, ready_writer = os.pipe()
    start_reader, start_writer = os.pipe()
    pid = os.fork()
    if pid == 0:
        try:
            if not IS_CONTROL and LIBC.unshare(CLONE_NEWUSER) != 0:
                raise RuntimeError("unshare(CLONE_NEWUSER) failed")
            os.write(ready_writer, b".")
            os.read(start_reader, 1)
            os.setgroups([])
            os.setgid(0)
            os.setuid(0)
            function()
            os._exit(0)
        except BaseException:
            traceback.print_exc()
            os._exit(2)
    os.close(ready_writer)
    os.read(ready_reader, 1)
    for name in [] if IS_CONTROL else ["uid_map", "gid_map"]:
        with open(f"/proc/{pid}/{name}", "w") as file:
            file.write(f"0 {FIRST_MAPPED_ID} 100")
    os.write(start_writer, b".")
    if os.waitpid(pid, 0)[1] != 0:
        raise RuntimeError("the process in the namespace failed")


def check_capabilities():
    with start_mounts("--size", "256M", mount_count=1) as (_, mount):
        for name, mode in (("sticky", 0o1777), ("project", 0o2775)):
            os.mkdir(f"{mount}/{name}")
            os.chown(f"{mount}/{name}", FIRST_MAPPED_ID + 1, FIRST_MAPPED_ID + 1)
            os.chmod(f"{mount}/{name}", mode)
        os.mknod(mount + "/sticky/file")
        os.chown(mount + "/sticky/file", FIRST_MAPPED_ID + 2, FIRST_MAPPED_ID + 2)

        def change_entries():
            with contextlib.suppress(PermissionError):
                os.unlink(mount + "/sticky/file")
            os.setxattr(mount + "/project", "system.posix_acl_access", ACL)

        run_as_container_root(change_entries)
        names = os.listdir(mount + "/sticky")
        mode = stat.S_IMODE(os.stat(mount + "/project").st_mode)
    print(f"entries after unlink with CAP_FOWNER: {names}, expected []")
    print(f"mode after an ACL change with CAP_FSETID: {mode:04o}, expected 2775")
    assert_correct(not names)
    assert_correct(mode == 0o2775)


if __name__ == "__main__":
    run_and_exit(check_capabilities)
