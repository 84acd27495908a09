"""A file that A is writing exceeds the quota into which B has linked it, or moved it or its
directory.
"""

import errno
import os

from case_calls import try_call
from case_setup import IS_CONTROL, KIB, MIB, assert_correct, run_and_exit, start_cluster


def run_case() -> None:
    """The control moves the file before its first write."""
    sizes = []
    with start_cluster(mounts=2, size="256M") as cluster:
        a, b = cluster.get_mount_paths()
        for index, (add_name, source_name) in enumerate(
                ((os.rename, "work-0/frame"), (os.rename, "work-1"), (os.link, "work-2/frame"))):
            for name in (f"work-{index}", f"limited-{index}"):
                (a / name).mkdir()
            cluster.run_command("quota", "set", f"/limited-{index}", "--bytes", "1MiB")
            path = a / f"work-{index}/frame"
            path.touch()
            descriptor = os.open(path, os.O_WRONLY)
            if not IS_CONTROL:
                os.write(descriptor, bytes(256 * KIB))
            add_name(b / source_name, b / f"limited-{index}/moved")
            try:
                for _ in range(16):
                    os.write(descriptor, bytes(256 * KIB))
            except OSError as error:
                assert error.errno == errno.EDQUOT
            sizes.append(os.fstat(descriptor).st_size)
            try_call(os.close, descriptor)
    print(f"sizes={sizes} with byte_limit={MIB}")
    assert_correct(sizes == [MIB] * 3)


if __name__ == "__main__":
    run_and_exit(run_case)
