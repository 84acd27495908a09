"""Reads that wait for an unreachable standby make the leader move every LUN to it (FO1, P1).

Four mounts do not reach block-1, and block-0 serves their reads. A brief latency of 200 ms makes
each mount repeat a read through block-1. That duplicate stays unanswered, and the mounts report it
to the owner, block-0. The leader finds block-0 slow and moves its LUNs to block-1. block-0 then
refuses reads as a standby, so those mounts can read nothing for 90 s.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from case_setup import IS_CONTROL, KIB, MIB, assert_correct, run_and_exit, start_cluster
from tcp_proxy import BLACK_HOLE, FORWARD, Direction, Policy

READER_INDEXES = [0, 1, 2, 3]
READ_SIZE = 64 * KIB


def get_owners(cluster):
    return {lun["id"]: lun["server"] for lun in cluster.get_status()["luns"]}


def read_blocks(mount_path, contents, end_time):
    """Reads a new block each 250 ms. Returns the first error or None, and the longest duration."""
    max_duration = 0
    for name, data in contents.items():
        for offset in range(0, len(data), 4 * READ_SIZE):
            start_time = time.monotonic()
            if start_time > end_time:
                return None, round(max_duration, 1)
            try:
                with open(mount_path / name, "rb", 0) as file:
                    block = os.pread(file.fileno(), READ_SIZE, offset)
                assert_correct(block == data[offset:offset + READ_SIZE])
            except OSError as error:
                return error.strerror, round(time.monotonic() - start_time, 1)
            max_duration = max(max_duration, time.monotonic() - start_time)
            time.sleep(0.25)
    return None, round(max_duration, 1)


def run_case():
    """--control leaves the delay out. --default-timeout keeps `operation_timeout` at 60 s."""
    with start_cluster(mounts=5, size="1G", paths=2) as cluster:
        if "--default-timeout" not in sys.argv:
            cluster.set_timers(operation_timeout="10s")
        owner_proxy, standby_proxy = cluster.insert_proxies(READER_INDEXES).array
        owners, contents = get_owners(cluster), {}
        for index in range(80):
            path, data = cluster.get_mount_path(4) / f"frame-{index}", os.urandom(MIB)
            path.write_bytes(data)
            lun_id = cluster.run_json_command("info", path)["extents"][0]["lun_id"]
            if len(contents) < 12 and owners[lun_id] == "block-0":
                contents[path.name] = data
        # Gives both servers a recent peak rate.
        for index in range(8):
            (cluster.get_mount_path(4) / f"cache-{index}").write_bytes(bytes(32 * MIB))

        standby_proxy.set_policy(BLACK_HOLE)
        with ThreadPoolExecutor(len(READER_INDEXES)) as pool:
            futures, end_time = [], time.monotonic() + 8
            for index in READER_INDEXES:
                mount_path = cluster.get_mount_path(index)
                futures.append(pool.submit(read_blocks, mount_path, contents, end_time))
                time.sleep(0.31)
            time.sleep(1)
            if not IS_CONTROL:
                owner_proxy.set_policy(Policy(delay_seconds=0.2), Direction.REPLIES)
                time.sleep(0.7)
                owner_proxy.set_policy(FORWARD)
            results = [future.result() for future in futures]
        print(f"results={results} owners={set(get_owners(cluster).values())}")
        log = "".join(map(cluster.read_log, cluster.get_names("metadata-")))
        print([line for line in log.splitlines() if "is slow" in line])
        standby_proxy.set_policy(FORWARD)
        assert_correct(not any(error for error, _ in results))


if __name__ == "__main__":
    run_and_exit(run_case)
