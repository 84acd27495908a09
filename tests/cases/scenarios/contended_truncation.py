"""Truncations of a file that another mount writes."""

import collections
import contextlib
import os
import random
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from case_calls import try_call, write_file
from case_containers import start_cluster_for_container
from case_setup import assert_correct

ROUND_COUNT = 150
RECORD = b"x" * 100


def truncate_and_append(path: Path) -> list[str]:
    outcomes = []
    with open(path, "ab", buffering=0) as file:
        for _ in range(ROUND_COUNT):
            size = random.randrange(3) * len(RECORD)
            outcomes.append(try_call(os.ftruncate, file.fileno(), size))
            file.write(RECORD)
    return outcomes


def run_case(has_buffered_handle: bool = False) -> None:
    with start_cluster_for_container(mounts=2, size="256M") as cluster:
        paths = [mount / "log" for mount in cluster.get_mount_paths()]
        write_file(paths[0], b"")
        handle = open(paths[0], "r+b") if has_buffered_handle else contextlib.nullcontext()
        with handle, ThreadPoolExecutor(4) as executor:
            counts = collections.Counter(sum(executor.map(truncate_and_append, paths * 2), []))
    print(dict(counts))
    assert_correct(set(counts) == {"ok"})
