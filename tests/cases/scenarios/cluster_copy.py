"""`cluster up` of a copy of a cluster's directory."""

import os
import shutil
import subprocess

from case_calls import get_read_outcome
from case_setup import IS_CONTROL, MIB, BugReproduced, assert_correct, create_cluster
from harness import run_arenafs


def run_case(is_original_renamed: bool = False) -> None:
    with create_cluster() as cluster:
        original, copy = cluster.directory / "original", cluster.directory / "copy"
        flags = [] if IS_CONTROL else ["--data-dir", cluster.directory / "data"]
        data = os.urandom(MIB)
        try:
            run_arenafs("cluster", "up", original, "--mounts", 1, "--size", "128M", *flags)
            (original / "mnt/0/frame").write_bytes(data)
            run_arenafs("cluster", "down", original)
            subprocess.run(["cp", "-a", original, copy], check=True)
            if is_original_renamed:
                original = original.rename(cluster.directory / "renamed")
            if run_arenafs("cluster", "up", copy, check=False).returncode == 0:
                if is_original_renamed and not IS_CONTROL:
                    # The original's start would fail only after its timeout.
                    print("the copy started on the original's LUNs")
                    raise BugReproduced
                (copy / "mnt/0/frame").unlink()
            run_arenafs("cluster", "down", copy)
            result = run_arenafs("cluster", "up", original, check=False)
            outcome = get_read_outcome(original / "mnt/0/frame", data)
            print(f"original: exit code {result.returncode}, read: {outcome}; {result.stderr}")
            assert_correct(outcome == "ok")
            # A moved directory keeps its LUNs.
            run_arenafs("cluster", "down", original)
            shutil.rmtree(copy)
            original.rename(copy)
            run_arenafs("cluster", "up", copy)
            assert_correct(get_read_outcome(copy / "mnt/0/frame", data) == "ok")
        finally:
            for directory in (copy, original):
                run_arenafs("cluster", "down", directory, check=False)
