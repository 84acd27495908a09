"""After 50,000 directory renames on one mount, a directory renamed earlier loses getcwd, flock and
submounts.
"""

import concurrent
import concurrent.futures
import fcntl
import os
import subprocess

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts

IS_CPU_HEAVY = True


# --control renames 5,000 directories, whose records all fit in NodeTable::moves_.
RENAME_COUNT = 5000 if IS_CONTROL else 50000
WORKER_COUNT = 25


def publish_directories(path):
    """Creates directories under a temporary name and renames each to its final name."""
    os.mkdir(path)
    for index in range(RENAME_COUNT // WORKER_COUNT):
        os.mkdir(f"{path}/{index}.partial")
        os.rename(f"{path}/{index}.partial", f"{path}/{index}")


def can_lock(path):
    descriptor = os.open(path, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return True
    except BlockingIOError:
        return False
    finally:
        os.close(descriptor)


def observe_project(path):
    observation = {
        "second_flock_succeeds": can_lock(path),
        "submount_exists": os.path.exists(path + "/scratch/marker"),
    }
    try:
        observation["getcwd"] = os.path.basename(os.getcwd())
    except OSError as error:
        observation["getcwd"] = error.strerror
    return observation


def run_scenario(directory):
    mount = directory + "/mnt/0"
    project = mount + "/project"
    os.makedirs(mount + "/project.new/scratch")
    os.rename(mount + "/project.new", project)
    os.mkdir(directory + "/scratch")
    os.mknod(directory + "/scratch/marker")
    subprocess.run(["mount", "--bind", directory + "/scratch", project + "/scratch"], check=True)
    os.chdir(project)
    holder = os.open(project, os.O_RDONLY)
    fcntl.flock(holder, fcntl.LOCK_EX)
    expected = observe_project(project)
    print("before:", expected, flush=True)
    with concurrent.futures.ProcessPoolExecutor(WORKER_COUNT) as executor:
        list(
            executor.map(
                publish_directories, [f"{mount}/output-{index}" for index in range(WORKER_COUNT)]
            )
        )
    actual = observe_project(project)
    os.close(holder)
    print("after: ", actual)
    assert_correct(actual == expected)


def run_case():
    with start_mounts("--size", "256M", mount_count=1) as (directory, *_):
        try:
            run_scenario(directory)
        finally:
            os.chdir("/")
            subprocess.run(["umount", directory + "/mnt/0/project/scratch"], capture_output=True)


if __name__ == "__main__":
    run_and_exit(run_case)
