#!/usr/bin/python3
"""Renders one shot on a local disk and on an arenafs cluster, and compares the pixels."""

import argparse
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

EXAMPLE_DIRECTORY = Path(__file__).resolve().parent
BLENDER = ("blender", "--background", "--factory-startup", "--threads", "2",
           "--python-exit-code", "1")
FFMPEG = ("ffmpeg", "-nostdin", "-loglevel", "error", "-xerror", "-y")
FRAMES = range(1, 13)
PAUSED_FRAME = 13
PAUSE_SECONDS = 10
MAX_PAUSE_ATTEMPT_COUNT = 10
# Three render nodes, and a workstation that encodes and compares.
MOUNT_COUNT = 4


def run_program(directory: Path, *command: str | Path) -> str:
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
    if result.returncode != 0:
        sys.exit(f"{command[0]} in {directory}: exit code {result.returncode}\n"
                 f"{result.stdout}{result.stderr}")
    return result.stdout


def get_frame_name(frame: int) -> str:
    return f"frames/frame.{frame:04}.exr"


def render_frames(shot: Path, frames: Sequence[int]) -> None:
    run_program(shot, *BLENDER, shot / "shot.blend", "--render-frame", ",".join(map(str, frames)))


def render_shot(nodes: Sequence[Path]) -> None:
    """Creates the texture and the scene, and divides FRAMES among `nodes`, which run at once."""
    (nodes[0] / "frames").mkdir()
    run_program(nodes[0], "oiiotool", "--pattern",
                "checker:width=64:height=64:color1=1,0.3,0:color2=0,0.3,1", "1024x1024", "3",
                "-d", "uint8", "--tile", "64", "64", "-otex", "checker.tx")
    run_program(nodes[-1], *BLENDER, "--python", EXAMPLE_DIRECTORY / "create_scene.py")
    with ThreadPoolExecutor(len(nodes)) as executor:
        list(executor.map(render_frames, nodes,
                          [FRAMES[index::len(nodes)] for index in range(len(nodes))]))


def encode_movie(shot: Path) -> None:
    run_program(shot, *FFMPEG, "-apply_trc", "iec61966_2_1", "-i", "frames/frame.%04d.exr",
                "-codec:v", "ffv1", "-pix_fmt", "yuv444p", "shot.mkv")


def read_movie_checksums(shot: Path) -> list[str]:
    lines = run_program(shot, *FFMPEG, "-i", "shot.mkv", "-f", "framemd5", "-").splitlines()
    return [line.split()[-1] for line in lines if not line.startswith("#")]


def compare_image(shot: Path, reference: Path, name: str) -> None:
    """Exits unless every pixel of every MIP level is equal."""
    run_program(shot, "oiiotool", "-a", name, reference / name, "--fail", "0", "--diff")


def is_file_open(pid: int, path: Path) -> bool:
    # readlink makes no request to the mount, which may be paused.
    with suppress(FileNotFoundError):
        return any(link.readlink() == path for link in Path(f"/proc/{pid}/fd").iterdir())
    return False


@contextmanager
def pause_node_during_write(shot: Path, mount_pid: int) -> Iterator[None]:
    """Pauses Blender and its mount while PAUSED_FRAME is open; then lets Blender finish.

    This render has another sampling seed, so any byte that it writes late changes the frame.
    """
    path = shot / get_frame_name(PAUSED_FRAME)
    command = [*BLENDER, str(shot / "shot.blend"), "--python-expr",
               "import bpy; bpy.context.scene.cycles.seed = 1", "--render-frame", str(PAUSED_FRAME)]
    for _ in range(MAX_PAUSE_ATTEMPT_COUNT):
        with subprocess.Popen(command, cwd=shot, stdout=subprocess.DEVNULL) as blender:
            while blender.poll() is None and not is_file_open(blender.pid, path):
                pass
            try:
                os.kill(mount_pid, signal.SIGSTOP)
                blender.send_signal(signal.SIGSTOP)
                if is_file_open(blender.pid, path):
                    yield
                    return
            finally:
                os.kill(mount_pid, signal.SIGCONT)
                blender.send_signal(signal.SIGCONT)
    sys.exit(f"Blender did not have {path} open in {MAX_PAUSE_ATTEMPT_COUNT} attempts to pause it")


def run_pipeline(cluster: Path, reference: Path) -> None:
    print("Rendering the reference on the local disk")
    render_shot([reference])
    render_frames(reference, [PAUSED_FRAME])
    encode_movie(reference)

    *nodes, workstation = shots = [cluster / f"mnt/{index}/shot" for index in range(MOUNT_COUNT)]
    print(f"Rendering {len(FRAMES)} frames on {len(nodes)} mounts")
    workstation.mkdir()
    render_shot(nodes)

    print(f"Pausing mount-0 for {PAUSE_SECONDS} s while it writes frame {PAUSED_FRAME}")
    with pause_node_during_write(nodes[0], int((cluster / "run/mount-0.pid").read_text())):
        resume_time = time.monotonic() + PAUSE_SECONDS
        render_frames(nodes[1], [PAUSED_FRAME])
        print(f"mount-1 has rendered frame {PAUSED_FRAME} again")
        time.sleep(max(0, resume_time - time.monotonic()))

    encode_movie(workstation)
    compare_image(workstation, reference, "checker.tx")
    for frame in FRAMES:
        compare_image(workstation, reference, get_frame_name(frame))
    for shot in shots:
        compare_image(shot, reference, get_frame_name(PAUSED_FRAME))
    checksums = read_movie_checksums(nodes[2])
    if checksums != read_movie_checksums(reference) or len(set(checksums)) != PAUSED_FRAME:
        sys.exit(f"shot.mkv does not have the {PAUSED_FRAME} distinct frames of the reference")
    print(f"The texture, {PAUSED_FRAME} frames and the movie have the pixels of the reference")


def run_example() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--arenafs", type=Path, help="default: build/release/arenafs",
                        default=EXAMPLE_DIRECTORY.parents[1] / "build/release/arenafs")
    arenafs = parser.parse_args().arenafs.absolute()
    # Like SIGINT, SIGTERM must stop the cluster.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="arenafs-example.", dir="/var/tmp") as name:
        directory = Path(name).resolve()
        (directory / "reference").mkdir()
        run_program(directory, arenafs, "cluster", "up", "cluster", "--mounts", str(MOUNT_COUNT),
                    "--size", "1G")
        try:
            run_pipeline(directory / "cluster", directory / "reference")
            print(run_program(directory, arenafs, "events", "--config", "cluster/arenafs.toml"))
        finally:
            run_program(directory, arenafs, "cluster", "down", "cluster")


if __name__ == "__main__":
    run_example()
