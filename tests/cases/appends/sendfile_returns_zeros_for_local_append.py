"""On one mount, sendfile returns zeros for appended records beside a mapped store (P4)."""

from case_setup import assert_correct, run_and_exit, start_mounts
from scenarios.growing_sendfile import count_wrong_reads


def run_case() -> None:
    with start_mounts("--size", "256M", mount_count=1) as (_, mount):
        paths = [f"{mount}/{index}" for index in range(4)]
        wrong_counts = [count_wrong_reads(path, path) for path in paths]
    print(f"wrong_counts={wrong_counts}")
    assert_correct(not any(wrong_counts))


if __name__ == "__main__":
    run_and_exit(run_case)
