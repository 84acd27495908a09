"""link gives ENOENT for an existing file while its other names are removed (P2).

The control creates the same links, and removes none.
"""

import collections
import multiprocessing
import os
import time

from case_calls import try_call, write_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts

DURATION = 2
MAX_ROUND_COUNT = 10_000


def iterate_rounds():
    deadline = time.monotonic() + DURATION
    for index in range(MAX_ROUND_COUNT):
        if time.monotonic() >= deadline:
            return
        yield index


def replace_name(path):
    write_file(path + ".new", b"")
    os.rename(path + ".new", path)


def write_bytes(path):
    with open(path, "r+b", buffering=0) as file:
        deadline = time.monotonic() + DURATION
        while time.monotonic() < deadline:
            os.pwrite(file.fileno(), b"x", 0)
    return []


def poll_link_count(path, max_count):
    counts = [os.stat(path).st_nlink for _ in iterate_rounds()]
    return [f"st_nlink={count}" for count in counts if not (IS_CONTROL or 1 <= count <= max_count)]


def cycle_links(path, directory, remove_name):
    os.mkdir(directory)
    outcomes = []
    for index in iterate_rounds():
        outcomes.append(try_call(os.link, path, f"{directory}/{index}"))
        if outcomes[-1] == "ok" and not IS_CONTROL:
            remove_name(f"{directory}/{index}")
    return outcomes


def remove_remote_links(path, remote_path):
    outcomes = []
    for index in iterate_rounds():
        for source_path, suffix in (remote_path, f".remote{index}"), (path, f".local{index}"):
            outcomes.append(try_call(os.link, source_path, source_path + suffix))
            if outcomes[-1] == "ok" and not IS_CONTROL:
                os.unlink(path + suffix)
    return outcomes


def run_workloads(a, b):
    has_failed = False
    with multiprocessing.Pool(3) as pool:
        workloads = {
            "written": [(cycle_links, a + "/0", os.unlink), (poll_link_count, 2), (write_bytes,)],
            "unlinked": [(cycle_links, a + "/1", os.unlink), (cycle_links, a + "/2", os.unlink),
                         (poll_link_count, 3)],
            "replaced": [(cycle_links, a + "/3", replace_name),
                         (cycle_links, a + "/4", replace_name), (poll_link_count, 3)],
            "remote": [(remove_remote_links, b + "/remote"), (write_bytes,)],
        }
        for name, calls in workloads.items():
            path = f"{a}/{name}"
            write_file(path, b"x")
            results = [pool.apply_async(function, (path, *arguments))
                       for function, *arguments in calls]
            counts = collections.Counter(outcome for result in results for outcome in result.get())
            print(f"{name}: {dict(counts)}")
            has_failed |= set(counts) != {"ok"}
    assert_correct(not has_failed)


def run_case():
    with start_mounts("--size", "256M") as (_, a, b):
        run_workloads(a, b)


if __name__ == "__main__":
    run_and_exit(run_case)
