"""As zero_store_after_extension_is_lost, with the store in another thread than fallocate (P1)."""

import ctypes
from concurrent.futures import ThreadPoolExecutor

from case_setup import assert_correct, run_and_exit, start_mounts
from scenarios.extended_mapping import CALLS, count_lost_bytes


def store_in_thread(address: int, data: bytes, length: int) -> None:
    with ThreadPoolExecutor() as executor:
        executor.submit(ctypes.memmove, address, data, length).result()


def run_case() -> None:
    with start_mounts("--size", "256M") as (_, mount_a, mount_b):
        lost_counts = [count_lost_bytes(f"{mount_a}/{index}", f"{mount_b}/{index}",
                                        CALLS["fallocate"], store_in_thread) for index in range(5)]
    print(f"lost_counts={lost_counts}")
    assert_correct(not any(lost_counts))


if __name__ == "__main__":
    run_and_exit(run_case)
