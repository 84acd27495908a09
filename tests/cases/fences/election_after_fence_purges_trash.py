"""The trash is full after a block server's fence, and the leader restarts. The new leader does not
know of the fence, so it counts the arenas of the extended quarantine as used. It purges the trash
for them although nothing is written, and `fallocate` gives ENOSPC (docs/fencing.md).

--control leaves out the leader's restart.
"""

import os
import time

from case_agent_hosts import fence_first_server, restart_servers, start_agent_cluster
from case_calls import try_call
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit

NEEDS_IDLE_MACHINE = True
FILE_COUNT = 55


def run_case() -> None:
    with start_agent_cluster() as cluster:
        fence_first_server(cluster)
        directory = cluster.get_mount_path(1)
        for index in range(FILE_COUNT):
            (directory / f"deleted-{index}").write_bytes(bytes(8 * MIB))
            (directory / f"deleted-{index}").unlink()
        time.sleep(5)
        trash_bytes = cluster.get_status()["trash_bytes"]
        volume = os.statvfs(directory)
        free_bytes = volume.f_bavail * volume.f_frsize

        if not IS_CONTROL:
            restart_servers(cluster, cluster.get_leader())
        time.sleep(10)
        purged_bytes = trash_bytes - cluster.get_status()["trash_bytes"]
        with open(directory / "large", "wb") as file:
            result = try_call(os.posix_fallocate, file.fileno(), 0, free_bytes - 8 * MIB)
        print(f"{trash_bytes=} {purged_bytes=} {result=}")
        assert_correct(purged_bytes == 0 and result == "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
