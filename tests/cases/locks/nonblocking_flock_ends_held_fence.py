"""A refused flock(LOCK_NB) ends the hold on a silent mount's fence, which drops its data."""

import fcntl
import os
import subprocess
import sys
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


def run_case():
    """--control probes with F_SETLK, which does not wait either."""
    lock_file = fcntl.lockf if IS_CONTROL else fcntl.flock
    with start_cluster(mounts=4, size="512M") as cluster:
        names = ["mount-0", "mount-1", "mount-2"]
        holder = cluster.start_child(
            sys.executable,
            "-c",
            f"""
import fcntl, os, sys
descriptor = os.open(sys.argv[1], os.O_CREAT | os.O_RDWR)
fcntl.{lock_file.__name__}(descriptor, fcntl.LOCK_EX)
os.write(descriptor, b"accepted")
print("locked", flush=True)
input()
os.close(descriptor)
""",
            cluster.get_mount_path(0) / "job",
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        )
        assert holder.stdout.readline() == "locked\n"
        cluster.pause(*names)
        time.sleep(9)
        assert not cluster.get_events(), "the mass-expiry delay did not hold the fences"
        descriptor = os.open(cluster.get_mount_path(3) / "job", os.O_RDWR)
        try:
            lock_file(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            print("the non-blocking request acquired the lock")
        except BlockingIOError:
            print("the non-blocking request failed with EAGAIN")
        os.close(descriptor)
        time.sleep(1)
        cluster.resume(*names)
        time.sleep(3)
        holder.communicate("\n")
        contents = (cluster.get_mount_path(3) / "job").read_bytes()
        print(f"holder exit_code={holder.returncode}, contents={contents}")
        print([(event["member"], event["cause"]) for event in cluster.get_events()])
        assert_correct(contents == b"accepted")
        assert_correct(holder.returncode == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
