"""A program stores to a mapping while a truncation to zero waits for the replicas' disks. That
truncation gives EIO, and is applied afterwards. A second job's truncation waits behind it, and
restores the size. The writeback of the dirty page returns its erased bytes to the file (D5, PG1).

--control ends the stall before operation_timeout.
"""

from case_setup import assert_correct, run_and_exit
from scenarios.failed_truncation import FILE_SIZE, fail_truncation


def run_case() -> None:
    with fail_truncation(has_store=True) as (mapping, other_path):
        mapping.flush()
        mapped_data, stored_data = mapping[:], other_path.read_bytes()
        print(f"{mapped_data.count(b'o')=} {stored_data.count(b'o')=}")
        # Either outcome of the failed truncation is right, but no mixture of both.
        assert_correct(mapped_data == stored_data
                       and stored_data[1:] in (bytes(FILE_SIZE - 1), b"o" * (FILE_SIZE - 1)))


if __name__ == "__main__":
    run_and_exit(run_case)
