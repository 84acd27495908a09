"""After a daemon's crash and remount, `snapshot restore . NAME` in a shell that was in a shot
restores the root of the volume, which has a snapshot of that name. It deletes the newer files of
every show.

getcwd() fails in the detached mount. LocalPathResolver::resolve_path() in src/cli/volume_path.cc
ignores that error, so "." is resolved from the root of the volume. Promises SN10 and P1.
"""

import os

from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster


def run_case():
    with start_cluster(mounts=2, size="256M", paths=2) as cluster:
        root, other_root = cluster.get_mount_paths()
        for name in ("shot", "show"):
            (root / name).mkdir()
        (root / "shot/scene").write_text("old")
        for path in ("/", "/shot"):
            cluster.run_command("snapshot", "create", path, "daily")
        (root / "shot/scene").write_text("new")
        (other_root / "show/frame").write_text("rendered")
        os.chdir(root / "shot")
        cluster.kill("mount-0")
        cluster.start()
        if IS_CONTROL:
            os.chdir(root / "shot")
        run_and_print(cluster, "snapshot", "restore", ".", "daily")
        names = os.listdir(other_root / "show")
        print(f"show: {names}, expected ['frame']")
        assert_correct(names == ["frame"])


if __name__ == "__main__":
    run_and_exit(run_case)
