"""After a lost quorum fails an O_SYNC append, its descriptor accepts the retry, close succeeds, and
the record appears twice.
"""

import os
import signal
import time

from case_calls import try_call
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts


def signal_replicas(directory, signal_number):
    for index in range(3):
        with open(f"{directory}/run/metadata-{index}.pid") as file:
            os.kill(int(file.read()), signal_number)


def run_case():
    with start_mounts("--size", "256M") as (directory, a, b):
        descriptor = os.open(a + "/journal", os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_SYNC)
        # The first O_SYNC write releases the write lease, and the second keeps it.
        for record in (b"1\n", b"2\n"):
            os.write(descriptor, record)
        os.fstat(descriptor)
        try:
            if not IS_CONTROL:
                signal_replicas(directory, signal.SIGSTOP)
            first_result = try_call(os.write, descriptor, b"3\n")
        finally:
            signal_replicas(directory, signal.SIGCONT)
        deadline = time.monotonic() + 30
        while try_call(os.utime, a) != "ok":
            assert time.monotonic() < deadline, "mount A did not recover in 30 s"
            time.sleep(0.1)
        retry_result = None if first_result == "ok" else try_call(os.write, descriptor, b"3\n")
        close_result = try_call(os.close, descriptor)
        time.sleep(2)
        with open(b + "/journal", "rb") as file:
            contents = file.read()
    print(
        f"write: {first_result}; retry: {retry_result}; close: {close_result}; B reads {contents}"
    )
    assert_correct(first_result == "ok" or "ok" not in (retry_result, close_result))


if __name__ == "__main__":
    run_and_exit(run_case)
