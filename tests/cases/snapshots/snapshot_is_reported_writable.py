"""access(W_OK) succeeds inside a snapshot, although every change gives EROFS (SN2, D1).

A program that tests before it saves, or that chooses a directory for its cache, gets the wrong
answer. A path that leaves the snapshot again, and an overlay on it, must stay writable. The control
tests the live paths.
"""

import os

from case_overlays import mount_overlay
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


def can_open_for_writing(path):
    try:
        os.close(os.open(path, os.O_WRONLY | os.O_CREAT))
        return True
    except OSError as error:
        print(f"open of {path.name}: {error.strerror}")
        return False


def run_case():
    with start_cluster(mounts=1) as cluster:
        show = cluster.get_mount_path(0) / "show"
        show.mkdir()
        (show / "scene").write_text("data")
        cluster.run_command("snapshot", "create", show, "old")
        directory = show if IS_CONTROL else show / ".snapshots/old"
        # The kernel gets timeouts for a directory that is in constant use.
        answers = {(os.access(directory / "scene", os.W_OK), os.access(directory, os.W_OK))
                   for _ in range(200) if os.access(directory / "scene", os.R_OK)}
        outcomes = tuple(can_open_for_writing(directory / name) for name in ("scene", "new"))
        are_writable = [os.access(show / ".snapshots/old/../../scene", os.W_OK)]
        (cluster.directory / "lower").symlink_to(directory)
        with mount_overlay(cluster.directory, cluster.directory / "merged") as merged:
            are_writable.append(os.access(merged / "scene", os.W_OK))
    print(f"access: {answers}, open: {outcomes}, outside and in an overlay: {are_writable}")
    assert_correct(answers == {outcomes} and all(are_writable))


if __name__ == "__main__":
    run_and_exit(run_case)
