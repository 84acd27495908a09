"""A rename that lowers a quota's total gives EDQUOT if the replaced file has a hard link elsewhere.
"""

import errno
import json
import os
import subprocess

from case_setup import ARENAFS, IS_CONTROL, BugReproduced, run_and_exit, start_mounts


def write_file(path, size):
    with open(path, "wb") as file:
        file.write(b"x" * size)


def get_used_bytes(path):
    return json.loads(subprocess.check_output([ARENAFS, "du", path, "--json"]))[0]["used_bytes"]


def run_scenario(directory):
    mount = directory + "/mnt/0"
    os.mkdir(mount + "/show")
    os.mkdir(mount + "/staging")
    write_file(mount + "/show/frame", 1000)
    write_file(mount + "/staging/frame", 500)
    if not IS_CONTROL:
        os.link(mount + "/show/frame", mount + "/staging/previous")
    subprocess.run(
        [
            ARENAFS,
            "quota",
            "set",
            mount + "/show",
            "--bytes",
            "1200",
            "--config",
            directory + "/arenafs.toml",
        ],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    print(f"used_bytes={get_used_bytes(mount + '/show')} byte_limit=1200")
    try:
        os.rename(mount + "/staging/frame", mount + "/show/frame")
    except OSError as error:
        if error.errno != errno.EDQUOT:
            raise
        print("replacing 1000 bytes with 500 bytes gave EDQUOT")
        raise BugReproduced
    print(f"the rename succeeded: used_bytes={get_used_bytes(mount + '/show')}")


def run_case():
    with start_mounts("--size", "256M", mount_count=1) as (directory, *_):
        run_scenario(directory)


if __name__ == "__main__":
    run_and_exit(run_case)
