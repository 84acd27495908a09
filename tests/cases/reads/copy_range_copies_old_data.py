"""copy_file_range to an unaligned offset stores source bytes from before B's close (P1)."""

import os

from case_calls import read_file, write_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts

RECORD_SIZE = 100
RECORD_COUNT = 20


def make_record(index):
    return (b"%010d" % index) * (RECORD_SIZE // 10)


def run_case():
    with start_mounts("--size", "256M") as (_, a, b):
        write_file(b + "/status", make_record(0))
        source = os.open(a + "/status", os.O_RDONLY)
        target = os.open(a + "/archive", os.O_CREAT | (os.O_WRONLY if IS_CONTROL else os.O_RDWR))
        for index in range(RECORD_COUNT):
            with open(b + "/status", "r+b") as file:
                file.write(make_record(index))
            length = os.copy_file_range(source, target, RECORD_SIZE, 0, index * RECORD_SIZE)
            assert length == RECORD_SIZE, f"copy_file_range returned length={length}"
        os.close(target)
        os.close(source)
        archive = read_file(b + "/archive")
    stale_count = sum(archive[index * RECORD_SIZE:][:RECORD_SIZE] != make_record(index)
                      for index in range(RECORD_COUNT))
    print(f"copies with data from before B's close: {stale_count} of {RECORD_COUNT}")
    assert_correct(stale_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
