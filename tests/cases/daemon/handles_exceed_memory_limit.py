"""Open directory streams keep listing pages outside memory_limit: 4,000 take over 400 MiB with a
limit of 32 MiB.
"""

import contextlib
import os
import resource

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts


STREAM_COUNT = 4000
ENTRY_COUNT = 1100
MEMORY_LIMIT_MIB = 32


def get_resident_mib(directory):
    with open(directory + "/run/mount-0.pid") as pid_file, open(
        f"/proc/{int(pid_file.read())}/status"
    ) as status:
        return next(int(line.split()[1]) for line in status if line.startswith("VmRSS:")) // 1024


def run_scenario(directory):
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    path = directory + "/mnt/0/frames"
    os.mkdir(path)
    for index in range(ENTRY_COUNT):
        os.mknod(f"{path}/shot_010_beauty.{index:06}.exr")
    initial_mib = get_resident_mib(directory)
    with contextlib.ExitStack() as stack:
        for _ in range(STREAM_COUNT):
            stream = stack.enter_context(os.scandir(path))
            if not IS_CONTROL:
                next(stream)
        growth_mib = get_resident_mib(directory) - initial_mib
    print(f"the mount grew by {growth_mib} MiB with memory_limit={MEMORY_LIMIT_MIB} MiB")
    assert_correct(growth_mib <= 2 * MEMORY_LIMIT_MIB)


def run_case():
    with start_mounts("--size", "256M", mount_count=1, memory_limit=f"{MEMORY_LIMIT_MIB}MiB") as (
        directory,
        *_,
    ):
        run_scenario(directory)


if __name__ == "__main__":
    run_and_exit(run_case)
