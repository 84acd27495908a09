"""A mount that loads no page makes another drop accepted writes, with lseek(SEEK_END) (R11, PG4).

A has loaded a page of a log earlier, and keeps its descriptor. B truncates the log, writes, and
loses the array. A's lseek waits for the page lease with the inode's lock, so its chmod waits too,
and then revokes B's write lease. --control calls fstat instead of lseek.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

from case_calls import try_call
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from tcp_proxy import FORWARD, HOLD

OPEN_BUG = "N323"
OPERATION_TIMEOUT_SECONDS = 12
OUTAGE_SECONDS = 20


def run_case():
    with start_cluster(mounts=2, size="256M") as cluster, ThreadPoolExecutor() as pool:
        cluster.set_timers(operation_timeout=f"{OPERATION_TIMEOUT_SECONDS}s")
        network = cluster.insert_proxies([1])
        path, remote_path = (mount / "log" for mount in cluster.get_mount_paths())
        remote_path.write_bytes(b"i" * 20000)
        path.with_name("other").touch()
        reader = os.open(path, os.O_RDONLY)
        os.sendfile(os.memfd_create("output"), reader, 0, 1)
        writer = os.open(remote_path, os.O_WRONLY)
        network.array.set_policy(HOLD)
        end_time = time.monotonic() + OUTAGE_SECONDS
        os.ftruncate(writer, 0)
        os.write(writer, b"accepted")
        seek = (pool.submit(try_call, os.fstat, reader) if IS_CONTROL
                else pool.submit(try_call, os.lseek, reader, 0, os.SEEK_END))
        time.sleep(1)
        calls = {"chmod": pool.submit(os.fchmod, reader, 0o640),
                 "link": pool.submit(os.link, path, path.with_name("link"))}
        time.sleep(1)
        calls["create"] = pool.submit(path.with_name("unrelated").touch)
        wait(calls.values(), 5)
        pending_names = [name for name, call in calls.items() if not call.done()]
        time.sleep(end_time - time.monotonic())
        network.array.set_policy(FORWARD)
        outcome = try_call(os.close, writer)
        print(f"seek={seek.result()} pending_names={pending_names} close={outcome} "
              f"data={remote_path.read_bytes()}")
        os.close(reader)
        assert_correct(outcome == "ok" and not pending_names)


if __name__ == "__main__":
    run_and_exit(run_case)
