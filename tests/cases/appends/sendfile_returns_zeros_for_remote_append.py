"""As sendfile_returns_zeros_for_local_append, with the appends on another mount (P4)."""

from case_setup import assert_correct, run_and_exit, start_mounts
from scenarios.growing_sendfile import count_wrong_reads


def run_case() -> None:
    with start_mounts("--size", "256M") as (_, mount_a, mount_b):
        wrong_counts = [count_wrong_reads(f"{mount_a}/{index}", f"{mount_b}/{index}")
                        for index in range(4)]
    print(f"wrong_counts={wrong_counts}")
    assert_correct(not any(wrong_counts))


if __name__ == "__main__":
    run_and_exit(run_case)
