"""A single writer exceeds a full quota without bound if it names each file before writing."""

import contextlib
import os

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


def run_case():
    """--control creates each file in the directory of the quota."""
    with start_cluster(mounts=1, size="1G") as cluster:
        root = cluster.get_mount_path(0)
        (root / "show").mkdir()
        cluster.run_command("quota", "set", root / "show", "--bytes", "1MiB")
        for index in range(20):
            path = root / "show" / f"frame-{index}"
            descriptor = os.open(path if IS_CONTROL else root / "new", os.O_CREAT | os.O_WRONLY)
            if not IS_CONTROL:
                os.rename(root / "new", path)
            with contextlib.suppress(OSError):
                for _ in range(12):
                    os.write(descriptor, bytes(1 << 20))
            with contextlib.suppress(OSError):
                os.close(descriptor)
        usage = cluster.run_json_command("quota", "show", root / "show")[0]
        print(f"used_bytes={usage['used_bytes']} byte_limit={usage['byte_limit']}")
        assert_correct(usage["used_bytes"] <= usage["byte_limit"] + (49 << 20))


if __name__ == "__main__":
    run_and_exit(run_case)
