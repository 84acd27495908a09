"""Outside every mount, a relative PATH is resolved from the root of the volume (monitoring.md).
That no longer works for a name in the root that does not exist: `trash restore show`, `sync SOURCE
copy` and `snapshot clone shot daily clone` fail with "the working directory is in no mount".

resolve_deleted_path(), find_sync_destination() and clone_snapshot() use "./" for the parent of a
single name, which LocalPathResolver::resolve_path() now refuses. --control uses absolute paths.
"""

import os
import shutil

from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster


def run_case():
    prefix = "/" if IS_CONTROL else ""
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        root, source = cluster.get_mount_path(0), cluster.directory / "source"
        for directory in (root / "show", root / "shot", source):
            directory.mkdir()
            (directory / "frame").write_text("data")
        cluster.run_command("trash", "set", "/", "--keep", "24h")
        shutil.rmtree(root / "show")
        os.chdir(cluster.directory)
        cluster.run_command("snapshot", "create", prefix + "shot", "daily")
        results = [run_and_print(cluster, *arguments) for arguments in (
            ("trash", "restore", prefix + "show"), ("sync", source, prefix + "copy"),
            ("snapshot", "clone", prefix + "shot", "daily", prefix + "clone"))]
        assert_correct(all(result.returncode == 0 for result in results))


if __name__ == "__main__":
    run_and_exit(run_case)
