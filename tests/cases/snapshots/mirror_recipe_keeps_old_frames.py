"""The mirror command of docs/snapshots.md exits with 0 and leaves old frames on the mirror (SN9).

Uncompressed frames have one size, and a fast writer closes several in one second. After such a
sequence is renumbered, `snapshot diff` lists each frame, but rsync skips a listed file whose size
and whole-second modification time are unchanged. No later diff lists the frames again. The script
runs the command that the page gives. The control gives each frame another second.
"""

import os
import re
import subprocess
from pathlib import Path

from case_setup import ARENAFS, IS_CONTROL, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "G15"
FRAME_COUNT, FRAME_SIZE = 10, 65536
FIRST_TIME_NS = 1_700_000_000 * 10**9
FRAME_INTERVAL_NS = 2 * 10**9 if IS_CONTROL else 40 * 10**6


def read_documented_command():
    blocks = re.findall(r"```sh\n(.*?)```", Path("docs/snapshots.md").read_text(), re.DOTALL)
    (command,) = [block for block in blocks if "--files-from" in block]
    assert "mirror:/show/" in command, f"no known destination in {command!r}"
    return command.replace("mirror:/show/", '"$MIRROR/"')


def run_case():
    command = read_documented_command()
    with start_cluster(mounts=1) as cluster:
        show, mirror = cluster.get_mount_path(0) / "show", cluster.directory / "mirror"
        show.mkdir()
        for index in range(FRAME_COUNT):
            path = show / f"frame.{index:04}.dpx"
            path.write_bytes(bytes([index]) * FRAME_SIZE)
            os.utime(path, ns=(FIRST_TIME_NS + index * FRAME_INTERVAL_NS,) * 2)
        cluster.run_command("snapshot", "create", show, "old")
        subprocess.run(["rsync", "-aHAX", f"{show}/.snapshots/old/", mirror], check=True)
        for index in reversed(range(FRAME_COUNT)):
            (show / f"frame.{index:04}.dpx").rename(show / f"frame.{index + 1:04}.dpx")
        environment = os.environ | {
            "SHOW": str(show), "MIRROR": str(mirror), "ARENAFS_CONFIG": str(cluster.config_path),
            "PATH": f"{os.path.dirname(ARENAFS)}:{os.environ['PATH']}"}
        subprocess.run(["bash", "-e", "-o", "pipefail", "-c", command], check=True, env=environment)
        stale_names = [path.name for path in sorted(show.iterdir())
                       if path.read_bytes() != (mirror / path.name).read_bytes()]
    print(f"frames with other data on the mirror: {stale_names}")
    assert_correct(not stale_names)


if __name__ == "__main__":
    run_and_exit(run_case)
