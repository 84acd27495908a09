"""A truncation to zero gives EIO while the replicas' disks stall, and is applied afterwards. A
second job's truncation waits behind it, and restores the size. A mapping on that mount keeps the
erased bytes, and a store of one byte writes them back to the file (D5, PG1, P4). With the default
timers, a kill of the first job has the same effect after 6 s.

--control ends the stall before operation_timeout.
"""

from case_setup import assert_correct, run_and_exit
from scenarios.failed_truncation import fail_truncation


def run_case() -> None:
    with fail_truncation(has_store=False) as (mapping, other_path):
        # Either outcome of the failed truncation is right.
        expected = other_path.read_bytes()
        is_mapping_current = mapping[:] == expected
        mapping[0] = ord("x")
        mapping.flush()
        actual = other_path.read_bytes()
        print(f"{is_mapping_current=} {expected.count(b'o')=} {actual.count(b'o')=}")
        assert_correct(is_mapping_current and actual == b"x" + expected[1:])


if __name__ == "__main__":
    run_and_exit(run_case)
