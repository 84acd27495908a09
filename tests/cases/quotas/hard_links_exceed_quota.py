"""Eight hard links that each fit carry 8 MiB into a quota of 1 MiB."""

import contextlib
import os

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from fault_cluster import MIB


def run_case():
    with start_cluster(mounts=1, size="64M") as cluster:
        [root] = cluster.get_mount_paths()
        (root / "limited").mkdir()
        cluster.run_command("quota", "set", "/limited", "--bytes", "1MiB")
        paths = [root / f"frame-{index}" for index in range(8)]
        for path in paths:
            path.write_bytes(bytes(MIB))
            with contextlib.suppress(OSError):
                (os.rename if IS_CONTROL else os.link)(path, root / "limited" / path.name)
        for path in paths:
            path.unlink(missing_ok=True)
        used_bytes = cluster.run_json_command("du", "/limited")[0]["used_bytes"]
        print(f"used_bytes={used_bytes} with byte_limit={MIB}")
        assert_correct(used_bytes <= MIB)


if __name__ == "__main__":
    run_and_exit(run_case)
