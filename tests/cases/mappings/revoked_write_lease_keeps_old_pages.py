"""After the leader and three mounts pause together with no fence, a mapping and sendfile return
overwritten data, even under a lock.
"""

import contextlib
import fcntl
import mmap
import os
import signal
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_json_command, start_mounts


PAUSED_MOUNT_NAMES = ["mount-0", "mount-2", "mount-3"]


def signal_processes(directory, names, signal_number):
    for name in names:
        with open(f"{directory}/run/{name}.pid") as file:
            os.kill(int(file.read()), signal_number)


def read_by_sendfile(descriptor):
    with open(os.memfd_create("output"), "rb") as output:
        os.sendfile(output.fileno(), descriptor, 0, 3)
        return os.pread(output.fileno(), 3, 0)


def run_case():
    with start_mounts("--size", "256M", mount_count=4) as (directory, a, b, *_):
        # Runs first, because exec closes the inherited descriptor, which releases the write lease.
        names = PAUSED_MOUNT_NAMES + [run_json_command(directory, "status")["leader"]]
        with open(b + "/table", "wb") as file:
            file.write(bytes(mmap.PAGESIZE))
        descriptor = os.open(a + "/table", os.O_RDWR)
        mapping = mmap.mmap(descriptor, mmap.PAGESIZE, prot=mmap.PROT_READ)
        # A handle's first fsync releases the write lease. After the second, A keeps it.
        for _ in range(1 if IS_CONTROL else 2):
            os.pwrite(descriptor, b"old", 0)
            os.fsync(descriptor)
        assert mapping[:3] == b"old"
        time.sleep(1.5)
        assert mapping[:3] == b"old"

        # The fences of three silent mounts are held for 60 s, but A's write lease ends after 6 s.
        # The new leader has no session of A, so it sends no handover notice.
        try:
            signal_processes(directory, names, signal.SIGSTOP)
            resume_time = time.monotonic() + 12
            time.sleep(3)
            with open(b + "/table", "r+b") as file:
                file.write(b"new")
            time.sleep(max(0, resume_time - time.monotonic()))
        finally:
            signal_processes(directory, names, signal.SIGCONT)
        time.sleep(10)

        try:
            # The lapse has dropped the page. A loads it again, and B overwrites it again.
            first_result = read_by_sendfile(descriptor)
            assert first_result == b"new", first_result
            with open(b + "/table", "r+b") as file:
                file.write(b"end")
            fcntl.lockf(descriptor, fcntl.LOCK_EX)
            results = {
                "mapping": mapping[:3],
                "sendfile": read_by_sendfile(descriptor),
                "pread": os.pread(descriptor, 3, 0),
            }
        except OSError as error:
            print(f"A's descriptor reports {error}")
            results = {}
        with contextlib.suppress(OSError):
            mapping.close()
            os.close(descriptor)
        events = run_json_command(directory, "events")
    print("events:", [(event["kind"], event["member"], event["cause"]) for event in events])
    print(f"10 s after the resume, under a lock, A reads {results}; expected b'end'")
    assert_correct(not any(value != b"end" for value in results.values()))


if __name__ == "__main__":
    run_and_exit(run_case)
