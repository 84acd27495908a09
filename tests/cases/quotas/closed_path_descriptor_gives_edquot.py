"""A write gives EDQUOT for a deleted file whose last O_PATH descriptor is already closed.
The control holds an O_RDONLY descriptor instead.
"""

import os
import time

from case_calls import try_call
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster


def run_case() -> None:
    with start_cluster(mounts=1, size="64M") as cluster:
        outcomes = []
        for index in range(5):
            directory = cluster.get_mount_path(0) / str(index)
            directory.mkdir()
            cluster.run_command("quota", "set", directory, "--bytes", 4 * MIB)
            (directory / "old").write_bytes(bytes(3 * MIB))
            descriptor = os.open(directory / "old", os.O_RDONLY if IS_CONTROL else os.O_PATH)
            (directory / "old").unlink()
            time.sleep(0.6 + 0.05 * index)
            os.close(descriptor)
            outcomes.append(try_call((directory / "new").write_bytes, bytes(3 * MIB)))
        print(f"writes after the close: {outcomes}")
        assert_correct(set(outcomes) == {"ok"})


if __name__ == "__main__":
    run_and_exit(run_case)
