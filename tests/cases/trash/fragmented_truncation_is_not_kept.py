"""The trash does not keep the truncation of a file with many slices (J12).

--control writes few slices.
"""

import os

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

# The truncation takes two commands.
SLICE_COUNT = 100 if IS_CONTROL else 33_000


def run_case() -> None:
    with start_cluster(mounts=1, size="256M") as cluster:
        cluster.run_command("trash", "set", "/", "--keep", "1h")
        path = cluster.get_mount_path(0) / "database"
        with open(path, "wb", 0) as file:
            for index in range(SLICE_COUNT):
                os.pwrite(file.fileno(), b"x", 2 * index + 1)
        path.write_bytes(b"new")
        cluster.run_command("trash", "restore", "/database", "--replace", check=False)
        assert_correct(path.read_bytes() == b"\0x" * SLICE_COUNT)


if __name__ == "__main__":
    run_and_exit(run_case)
