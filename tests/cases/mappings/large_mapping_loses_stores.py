"""One process on one mount loses stores to a large mapping after a pwrite elsewhere."""

import mmap
import os

from case_calls import try_call
from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_mounts

STRIDE = 512 * KIB
PAGE_COUNT = 36_000
FILE_SIZE = STRIDE * PAGE_COUNT


def run_case():
    with start_mounts("--size", "256M") as (_, a, b):
        descriptor = os.open(a + "/grid", os.O_RDWR | os.O_CREAT)
        os.ftruncate(descriptor, FILE_SIZE)
        mapping = mmap.mmap(descriptor, FILE_SIZE)
        mapping.madvise(mmap.MADV_RANDOM)
        assert not any(mapping[offset] for offset in range(0, FILE_SIZE, STRIDE))
        if not IS_CONTROL:
            os.pwrite(descriptor, b"trailer", FILE_SIZE - 7)
        mapping[:6] = b"header"
        outcome = try_call(mapping.flush)
        mapping.close()
        try_call(os.close, descriptor)
        with open(b + "/grid", "rb") as file:
            header = file.read(6)
    print(f"outcome of msync: {outcome}; the header is {header}")
    assert_correct(header == b"header")


if __name__ == "__main__":
    run_and_exit(run_case)
