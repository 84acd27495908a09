"""One `rm -rf` succeeds while a job on another node creates and removes a scratch file in the
directory. `trash restore --since 10m` exits with 0, and omits every frame that was removed before
that file as an "earlier deletion".

classify_removal() raises `newest_inode_id` for the job's file, although no recursive removal has
removed it. Promise TR4, and docs/trash.md ("restores its contents as they were before its latest
removal"). The control has no scratch file.
"""

import os
import shutil

from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster

FRAME_COUNT = 100


def run_case():
    with start_cluster(mounts=2, size="256M", paths=2) as cluster:
        cluster.run_command("trash", "set", "/", "--keep", "24h")
        shot, remote_shot = (path / "shot" for path in cluster.get_mount_paths())
        shot.mkdir()
        for index in range(FRAME_COUNT):
            (shot / f"frame-{index}").write_text("pixels")
        # The calls of `rm -rf`, with the job's calls between two of them.
        descriptor = os.open(shot, os.O_RDONLY)
        for index, name in enumerate(os.listdir(descriptor)):
            if index == FRAME_COUNT - 10 and not IS_CONTROL:
                (remote_shot / "progress").write_text("90%")
                (remote_shot / "progress").unlink()
            os.unlink(name, dir_fd=descriptor)
        os.close(descriptor)
        shutil.rmtree(shot)
        run_and_print(cluster, "trash", "restore", shot, "--since", "10m", check=True)
        frame_count = len(list(shot.glob("frame-*")))
    print(f"{frame_count} of {FRAME_COUNT} frames have returned")
    assert_correct(frame_count == FRAME_COUNT)


if __name__ == "__main__":
    run_and_exit(run_case)
