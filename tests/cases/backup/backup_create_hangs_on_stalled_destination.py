"""`backup create` does not fail after 10 s on a destination that accepts nothing: it waits without
a bound.
"""

import contextlib
import os
import subprocess

import harness
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


STALL_SECONDS = 45


def run_case():
    library_path = harness.ARENAFS.parent / "libdisk_stall.so"
    assert library_path.exists(), f"{library_path} is not built"
    with start_cluster(mounts=0, size="64M") as cluster:
        stall_directory = cluster.directory / "stalls"
        stall_directory.mkdir()
        # While the file named after its pid exists, every write and sync of the command blocks.
        stall_command = ":" if IS_CONTROL else 'echo 0 >"$ARENAFS_STALL_DIRECTORY/$$"'
        process = cluster.start_child(
            "sh",
            "-c",
            f'{stall_command}; LD_PRELOAD="$0" exec "$@"',
            library_path,
            harness.ARENAFS,
            "backup",
            "create",
            cluster.directory / "metadata.backup",
            "--config",
            cluster.config_path,
            env=os.environ | {"ARENAFS_STALL_DIRECTORY": str(stall_directory)},
        )
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(STALL_SECONDS)
        print(f"exit code after at most {STALL_SECONDS} s: {process.returncode}")
        assert_correct(process.returncode is not None)


if __name__ == "__main__":
    run_and_exit(run_case)
