"""B's rename of a directory unmounts what A has mounted inside it, and makes a legal rename on A
give EINVAL.
"""

import errno
import os
import subprocess

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts


def is_submount_lost(a, renaming_mount, local_directory):
    """Returns whether a relative path into a bind mount stops working after a rename of
    its parent.
    """
    os.makedirs(a + "/shot/cache")
    os.mkdir(local_directory)
    os.mknod(local_directory + "/frame")
    subprocess.run(["mount", "--bind", local_directory, a + "/shot/cache"], check=True)
    try:
        os.chdir(a + "/shot")
        os.rename(renaming_mount + "/shot", renaming_mount + "/renamed")
        os.path.exists(a + "/shot")
        names = os.listdir("cache")
    finally:
        os.chdir("/")
        subprocess.run(["umount", a + "/renamed/cache"], stderr=subprocess.DEVNULL)
    print(f"entries of the bind mount: {names}, expected ['frame']")
    return names != ["frame"]


def is_rename_refused(a, renaming_mount):
    """Returns whether A refuses to move a directory into one that is no longer its descendant."""
    os.makedirs(a + "/outer/inner")
    descriptor = os.open(a + "/outer/inner", os.O_DIRECTORY)
    try:
        os.rename(renaming_mount + "/outer/inner", renaming_mount + "/inner")
        os.rename(a + "/outer", "outer", dst_dir_fd=descriptor)
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
        print("the move of /outer into /inner gave EINVAL")
        return True
    finally:
        os.close(descriptor)
    return False


def check_remote_rename():
    with start_mounts("--size", "256M") as (directory, a, b):
        # With --control, A renames the directories itself.
        renaming_mount = a if IS_CONTROL else b
        assert_correct(
            not any(
                [
                    is_submount_lost(a, renaming_mount, directory + "/local"),
                    is_rename_refused(a, renaming_mount),
                ]
            )
        )


if __name__ == "__main__":
    run_and_exit(check_remote_rename)
