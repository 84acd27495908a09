"""One source file with over 256 KiB of extended attributes stops `sync` as if the volume were full.
Each repetition stops at the same file, so the directories that are left are never copied (SY5).
"""

import os
import subprocess

from case_setup import (IS_CONTROL, KIB, assert_correct, create_cluster_with_cleanups, run_and_exit,
                        run_and_print)

OPEN_BUG = "G5"
# Each level costs one request, so the deepest directory is reached long after the first file.
DEPTH = 1000


# --control keeps the attributes below the limit.
def run_case():
    with create_cluster_with_cleanups() as (cluster, cleanups):
        cluster.start(mounts=1, size="256M", paths=2)
        source = cluster.directory / "source"
        source.mkdir()
        # Like XFS, tmpfs has no limit for all attributes of a file.
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", source], check=True)
        cleanups.callback(subprocess.run, ["umount", "--lazy", source])
        deep_path = "/".join("d" * DEPTH)
        subprocess.run(["mkdir", "-p", source / deep_path], check=True)
        (source / deep_path / "frame").write_bytes(b"frame")
        (source / "annotated").write_bytes(b"data")
        for index in range(3 if IS_CONTROL else 5):
            os.setxattr(source / "annotated", f"trusted.stream-{index}", bytes(60 * KIB))

        for _ in range(3):
            run_and_print(cluster, "sync", source, "/show")
        assert_correct((cluster.get_mount_path(0) / "show" / deep_path / "frame").exists())


if __name__ == "__main__":
    run_and_exit(run_case)
