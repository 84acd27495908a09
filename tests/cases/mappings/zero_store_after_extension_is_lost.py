"""A's synced store of zeros is lost although its own call has made the file that large (P1)."""

from case_setup import assert_correct, run_and_exit, start_mounts
from scenarios.extended_mapping import CALLS, count_lost_bytes


def run_case() -> None:
    with start_mounts("--size", "256M") as (_, mount_a, mount_b):
        lost_counts = {
            name: [count_lost_bytes(f"{mount_a}/{name}{index}", f"{mount_b}/{name}{index}", call)
                   for index in range(5)] for name, call in CALLS.items()}
    print(f"lost_counts={lost_counts}")
    assert_correct(not any(map(any, lost_counts.values())))


if __name__ == "__main__":
    run_and_exit(run_case)
