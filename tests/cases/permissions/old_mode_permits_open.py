"""A user opens a file in its working directory after another mount's chmod 700 of it."""

import contextlib
import os
import subprocess
import sys
import time

from case_setup import assert_correct, run_and_exit, start_cluster


USER_ID = 65534
STAT_LOOP = (
    "import os, sys\ndescriptor = os.open(sys.argv[1], os.O_PATH)\nwhile True: os.fstat(descriptor)"
)


def can_user_open(path):
    os.seteuid(USER_ID)
    try:
        os.close(os.open(path, os.O_RDONLY))
        return True
    except PermissionError:
        return False
    finally:
        os.seteuid(0)


def run_case():
    with start_cluster(mounts=2, size="64M") as cluster:
        a, b = cluster.get_mount_paths()
        (b / "shot").mkdir()
        (b / "shot/secret").write_bytes(b"secret")
        for _ in range(4):
            cluster.start_child(
                sys.executable, "-c", STAT_LOOP, a / "shot", stderr=subprocess.DEVNULL
            )
        round_count = grant_count = refusal_count = 0
        deadline = time.monotonic() + 45
        with contextlib.chdir(a / "shot"):
            while time.monotonic() < deadline and grant_count == 0:
                (b / "shot").chmod(0o755)
                refusal_count += not can_user_open("secret")
                (b / "shot").chmod(0o700)
                grant_count += can_user_open("secret")
                round_count += 1
        print(
            f"{round_count} rounds: {grant_count} opens succeeded with mode 0700,"
            f" {refusal_count} failed with 0755"
        )
        assert_correct(grant_count + refusal_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
