"""A positional AIO write above 1 MiB is short after another mount has extended the file."""

import mmap
import os

from case_calls import run_aio_request
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_mounts

IOCB_CMD_PWRITE = 1
STRIPE_SIZE = 4 * MIB
ROUND_COUNT = 5


def run_case():
    with start_mounts("--size", "512M") as (_, a, b):
        flags = os.O_WRONLY | os.O_CREAT | os.O_DIRECT
        descriptors = [os.open(mount + "/cache", flags) for mount in (a, a if IS_CONTROL else b)]
        buffer = mmap.mmap(-1, STRIPE_SIZE)
        results = []
        # Each writer has its own stripes, and the second writer is ahead.
        for index in range(ROUND_COUNT):
            for rank in (1, 0):
                offset = (2 * index + rank) * STRIPE_SIZE
                results.append(run_aio_request(IOCB_CMD_PWRITE, descriptors[rank], buffer, offset))
        for descriptor in descriptors:
            os.close(descriptor)
    print(f"results of AIO writes of {STRIPE_SIZE} bytes: {results}")
    assert_correct(set(results) == {STRIPE_SIZE})


if __name__ == "__main__":
    run_and_exit(run_case)
