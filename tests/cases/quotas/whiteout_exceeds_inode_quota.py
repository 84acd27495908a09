"""A user without privileges creates any number of inodes beyond an inode quota (Q8).

Each rename with RENAME_WHITEOUT creates an inode, and the store checks no limit for it.
docs/quotas.md says that the check for "creating any inode" is exact. --control creates the same
device nodes with mknod.
"""

import os
import stat

from c_library import LIBC
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

AT_FDCWD, RENAME_WHITEOUT = -100, 4
USER_ID = 1001
INODE_LIMIT = 10
CALL_COUNT = 500


def create_whiteouts():
    open("0", "w").close()
    for index in range(CALL_COUNT):
        if IS_CONTROL:
            os.mknod(f"{index + 1}", stat.S_IFCHR, 0)
        elif LIBC.renameat2(AT_FDCWD, b"%d" % index, AT_FDCWD, b"%d" % (index + 1),
                            RENAME_WHITEOUT):
            return


def run_case():
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        shot = cluster.get_mount_path(0) / "shot"
        shot.mkdir()
        shot.chmod(0o777)
        cluster.run_command("quota", "set", "/shot", "--inodes", INODE_LIMIT)
        if (pid := os.fork()) == 0:
            try:
                os.chdir(shot)
                os.setresuid(USER_ID, USER_ID, USER_ID)
                create_whiteouts()
            finally:
                os._exit(0)
        os.waitpid(pid, 0)
        inode_count = cluster.run_json_command("du", "/shot")[0]["inode_count"]
    print(f"inode_count={inode_count}, limit {INODE_LIMIT}")
    assert inode_count > 0
    assert_correct(inode_count <= INODE_LIMIT)


if __name__ == "__main__":
    run_and_exit(run_case)
