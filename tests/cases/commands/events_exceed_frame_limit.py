"""After 4,096 failed closes of a file with a path of 4,080 bytes, `arenafs events` fails and hides
every fence.
"""

import contextlib
import json
import os
import subprocess
import time

from case_setup import (ARENAFS, IS_CONTROL, BugReproduced, assert_correct, run_and_exit,
                        start_mounts)


# --control uses a path of half the length.
COMPONENT_COUNT = 8 if IS_CONTROL else 16
COMPONENT = "n" * 254
# kMaxEventCount.
EVENT_COUNT = 4096


def run_scenario(directory):
    config = ["--config", directory + "/arenafs.toml"]
    subprocess.run(
        [ARENAFS, "quota", "set", "/", "--bytes", "0", *config],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    os.chdir(directory + "/mnt/0")
    for _ in range(COMPONENT_COUNT - 1):
        os.mkdir(COMPONENT)
        os.chdir(COMPONENT)
    for _ in range(EVENT_COUNT):
        descriptor = os.open(COMPONENT, os.O_WRONLY | os.O_CREAT)
        with contextlib.suppress(OSError):
            os.write(descriptor, b"x")
        with contextlib.suppress(OSError):
            os.close(descriptor)
    time.sleep(1)
    subprocess.run([ARENAFS, "fence", "mount-1", *config], check=True, stdout=subprocess.DEVNULL)
    result = subprocess.run([ARENAFS, "events", "--json", *config], capture_output=True, text=True)
    if result.returncode != 0:
        print(f"events exited with {result.returncode}: {result.stderr.strip()}")
        raise BugReproduced
    events = json.loads(result.stdout)
    print(f"events listed {len(events)} events; the last has kind={events[-1]['kind']}")
    assert_correct(events[-1]["kind"] == "fence")


def run_case():
    with start_mounts("--size", "256M", mount_count=2) as (directory, *_):
        run_scenario(directory)


if __name__ == "__main__":
    run_and_exit(run_case)
