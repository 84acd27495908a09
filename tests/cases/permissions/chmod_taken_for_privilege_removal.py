"""Root's fchmod returns 0 without setting the mode, and its chmod erases security.capability (P2).
"""

import os
import stat
import struct

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts


# With --control, the file belongs to the caller.
OWNER_ID = 0 if IS_CONTROL else 61001
# Version 2, with CAP_NET_RAW permitted and effective.
CAPABILITIES = struct.pack("5I", 0x02000001, 1 << 13, 0, 0, 0)


def create_file(path, mode):
    os.mknod(path)
    os.chown(path, OWNER_ID, OWNER_ID)
    os.chmod(path, mode)


def check_chmod():
    with start_mounts("--size", "256M") as (_, a, b):
        create_file(a + "/shared", 0o2770)
        with open(a + "/shared") as file:
            os.chmod(b + "/shared", 0o666)
            os.fchmod(file.fileno(), 0o770)
        mode = stat.S_IMODE(os.stat(b + "/shared").st_mode)

        create_file(a + "/program", 0o4755)
        os.setxattr(a + "/program", "security.capability", CAPABILITIES)
        os.chmod(a + "/program", 0o755)
        names = os.listxattr(a + "/program")
    print(f"mode after fchmod returned 0: {mode:04o}, expected 0770")
    print(f"attributes after chmod u-s: {names}, expected ['security.capability']")
    assert_correct(mode == 0o770)
    assert_correct(names)


if __name__ == "__main__":
    run_and_exit(check_chmod)
