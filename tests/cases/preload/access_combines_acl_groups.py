"""With the preload library, access(R_OK | X_OK) succeeds where the ACL denies it (PL2, D11).

One group entry must grant all requested bits. The table stores R_OK and X_OK separately, so the
library combines `r` of one group with `x` of another.
"""

import os
import struct

from case_preload import run_python
from case_setup import assert_correct, run_and_exit, start_mounts

OPEN_BUG = "G7"
USER_OBJ, GROUP_OBJ, GROUP, MASK, OTHER = 0x01, 0x04, 0x08, 0x10, 0x20
ACL_ENTRIES = [(USER_OBJ, 6, -1), (GROUP_OBJ, 0, -1), (GROUP, os.R_OK, 2001),
               (GROUP, os.X_OK, 2002), (MASK, 7, -1), (OTHER, 0, -1)]
SOURCE = """
import os, sys
os.setgroups([2001, 2002])
os.setgid(3000)
os.setuid(3000)
for _ in range(20):
    print(*(os.access(sys.argv[1], mode) for mode in (os.R_OK, os.X_OK, os.R_OK | os.X_OK)))
"""


def run_case():
    with start_mounts("--size", "1G", mount_count=1) as (_, mount):
        os.chmod(mount, 0o755)
        path = f"{mount}/tool"
        os.close(os.open(path, os.O_CREAT | os.O_RDONLY))
        os.setxattr(path, "system.posix_acl_access", struct.pack("<I", 2) + b"".join(
            struct.pack("<HHi", *entry) for entry in ACL_ENTRIES))
        results = set(run_python(SOURCE, path).splitlines())
    print(f"R_OK, X_OK and both: {results}")
    assert all(result.startswith("True True") for result in results)
    assert_correct(results == {"True True False"})


if __name__ == "__main__":
    run_and_exit(run_case)
