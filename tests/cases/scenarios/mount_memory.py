"""Threads that write and read files on a mount with the lowest memory_limit."""

import os
import re
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from case_setup import KIB, MIB, assert_correct, create_cluster

MEMORY_LIMIT = 32 * MIB
DATA = os.urandom(MIB)


def write_and_read_file(path: Path, size: int) -> None:
    with open(path, "wb", 0) as file:
        for _ in range(size // len(DATA)):
            file.write(DATA)
    with open(path, "rb", 0) as file:
        while file.read(len(DATA)):
            pass


def check_mount_memory(thread_count: int) -> None:
    with create_cluster() as cluster, ThreadPoolExecutor(thread_count) as pool:
        cluster.start(mounts=0, size="2G", metadata_servers=1, block_servers=16)
        cluster.add_config_table("mount", memory_limit=f"{MEMORY_LIMIT // MIB}MiB")
        cluster.start(mounts=1)
        status_path = Path(f"/proc/{cluster.get_pid('mount-0')}/status")

        def read_size() -> int:
            return int(re.findall(r"RssAnon:\s+(\d+)", status_path.read_text())[0]) * KIB

        sizes = [read_size()]
        calls = [pool.submit(write_and_read_file, cluster.get_mount_path(0) / str(index),
                             512 * MIB // thread_count) for index in range(thread_count)]
        while wait(calls, timeout=0.005).not_done:
            sizes.append(read_size())
        for call in calls:
            call.result()
    print(f"growth={(max(sizes) - sizes[0]) // MIB} MiB")
    assert_correct(max(sizes) - sizes[0] < MEMORY_LIMIT)
