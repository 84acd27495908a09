"""A mount closes a deleted file during a short outage of its connections to the store. Until the
leader repeats its request, a write on another mount gets EDQUOT in an empty directory (N362).

--control has no outage.
"""

import errno
import os
import time

from case_calls import try_call, write_file
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster
from tcp_proxy import BLACK_HOLE, FORWARD

# Exceeds the leader's grace period and its wait for a report.
SETTLING_SECONDS = 0.6


def run_case() -> None:
    with start_cluster(mounts=2, size="64M") as cluster:
        network = cluster.insert_proxies([0])
        holder_path, writer_path = (path / "scratch" for path in cluster.get_mount_paths())
        writer_path.mkdir()
        cluster.run_command("quota", "set", "/scratch", "--bytes", MIB)
        write_file(writer_path / "old", bytes(MIB))
        with open(holder_path / "old", "rb"):
            (writer_path / "old").unlink()
            time.sleep(SETTLING_SECONDS)
            outcome = try_call(write_file, writer_path / "refused", b"x")
            assert_correct(outcome == os.strerror(errno.EDQUOT))
            if not IS_CONTROL:
                network.store.set_policy(BLACK_HOLE)
        time.sleep(SETTLING_SECONDS)
        network.store.set_policy(FORWARD)
        outcome = try_call(write_file, writer_path / "new", bytes(MIB))
        print(f"write: {outcome}")
        assert_correct(outcome == "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
