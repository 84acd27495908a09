"""In an overlay's directory with a default ACL, a user cannot create a directory under a name that
was deleted from the lower layer.

The overlay prepares it in its work directory, with the user's IDs and the mounter's capabilities.
--control has the layers on a local file system.
"""

import os

from case_overlays import USER_ID, mount_overlay, run_as_user
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts
from system_calls import ACL_GROUP_OBJ, ACL_MASK, ACL_OTHER, ACL_USER, ACL_USER_OBJ, encode_acl

ACL_ENTRIES = [(ACL_USER_OBJ, 7, -1), (ACL_USER, 5, USER_ID + 1), (ACL_GROUP_OBJ, 5, -1),
               (ACL_MASK, 7, -1), (ACL_OTHER, 5, -1)]


def run_case() -> None:
    with start_mounts("--size", "256M", mount_count=1) as (directory, mount):
        layer_directory = directory if IS_CONTROL else mount
        os.makedirs(shot := f"{layer_directory}/lower/shot")
        os.chown(shot, USER_ID, USER_ID)
        os.setxattr(shot, "system.posix_acl_default", encode_acl(ACL_ENTRIES))
        assert run_as_user(shot, "mkdir cache final; touch log")
        with mount_overlay(layer_directory, f"{directory}/merged") as merged:
            assert run_as_user(f"{merged}/shot", "rm -r cache final log")
            results = [run_as_user(f"{merged}/shot", command)
                       for command in ("mkdir cache", "mkdir -m 555 final", "touch log")]
    assert_correct(all(results))


if __name__ == "__main__":
    run_and_exit(run_case)
