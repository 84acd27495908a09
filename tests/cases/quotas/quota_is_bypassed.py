"""An unlinked file under a 1 MiB quota fills the whole volume, and a hard link moves 8 MiB into
that quota.
"""

import contextlib
import os

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from fault_cluster import KIB, MIB


def run_case():
    with start_cluster(mounts=2, size="64M") as cluster:
        a, b = cluster.get_mount_paths()
        (a / "limited").mkdir()
        cluster.run_command("quota", "set", "/limited", "--bytes", "1MiB")

        (a / "large").write_bytes(bytes(8 * MIB))
        with contextlib.suppress(OSError):
            if IS_CONTROL:
                os.rename(a / "large", a / "limited/large")
            else:
                os.link(a / "large", a / "limited/large")
                os.unlink(a / "large")
        used_bytes = cluster.run_json_command("du", "/limited")[0]["used_bytes"]
        print(f"used_bytes={used_bytes} with byte_limit={MIB}")
        (a / "limited/large").unlink(missing_ok=True)

        descriptor = os.open(a / "limited/scratch", os.O_WRONLY | os.O_CREAT)
        if not IS_CONTROL:
            os.unlink(a / "limited/scratch")
        committed_size = 0
        try:
            while True:
                os.write(descriptor, bytes(256 * KIB))
                os.fsync(descriptor)
                committed_size += 256 * KIB
        except OSError as error:
            print(f"the scratch file took {committed_size // KIB} KiB, then: {error.strerror}")
        try:
            (b / "frame").write_bytes(bytes(MIB))
        except OSError as error:
            print(f"a write outside the quota: {error.strerror}")
        with contextlib.suppress(OSError):
            os.close(descriptor)
        assert_correct(used_bytes <= MIB)
        assert_correct(committed_size <= MIB)


if __name__ == "__main__":
    run_and_exit(run_case)
