"""A relative PATH in a removed working directory selects the root of the volume. `trash purge .` in
a deleted shot erases the trash of every other show, and `quota set .` limits the whole volume.

LocalPathResolver::resolve_path() in src/cli/volume_path.cc ignores the error of fs::absolute(), so
the path counts as outside every mount and is resolved from the root. Promises TR1, Q2 and SN10.
"""

import os
import shutil

from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster


def run_case():
    with start_cluster(mounts=2, size="256M", paths=2) as cluster:
        root, other_root = cluster.get_mount_paths()
        cluster.run_command("trash", "set", "/", "--keep", "24h")
        for name in ("scratch", "show"):
            (root / name).mkdir()
            (root / name / "frame").write_text(name)
        (root / "show/frame").unlink()
        os.chdir(root / "scratch")
        if IS_CONTROL:
            (other_root / "scratch/frame").unlink()
        else:
            shutil.rmtree(root / "scratch")
        run_and_print(cluster, "trash", "purge", ".")
        run_and_print(cluster, "quota", "set", ".", "--bytes", "0")
        os.chdir("/")
        run_and_print(cluster, "trash", "purge", ".")
        run_and_print(cluster, "trash", "restore", "/show/frame")
        quota_paths = [row["path"] for row in cluster.run_json_command("quota", "list")]
        print(f"show: {os.listdir(root / 'show')}, expected ['frame']; quotas: {quota_paths}")
        assert_correct((root / "show/frame").exists() and "/" not in quota_paths)


if __name__ == "__main__":
    run_and_exit(run_case)
