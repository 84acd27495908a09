"""access(W_OK) succeeds inside a snapshot, although every change gives EROFS (SN2, D1).

A program that tests before it saves, or that chooses a directory for its cache, gets the wrong
answer. docs/snapshots.md and docs/posix.md do not list it. The control tests the live paths.
"""

import os

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "G15"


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
        answers = [os.access(directory / "scene", os.W_OK), os.access(directory, os.W_OK)]
        outcomes = [can_open_for_writing(directory / name) for name in ("scene", "new")]
    print(f"access: {answers}, open: {outcomes}")
    assert_correct(answers == outcomes)


if __name__ == "__main__":
    run_and_exit(run_case)
