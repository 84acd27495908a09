"""On Linux 7.3, a one-byte write on an idle cluster takes 30 s, and so does one a second later."""

import time

from case_setup import assert_correct, run_and_exit, start_cluster

STALL_SECONDS = 25


def run_case() -> None:
    durations = []
    with start_cluster(mounts=1, size="64M") as cluster:
        for index in range(2):
            start_time = time.monotonic()
            (cluster.get_mount_path(0) / f"frame{index}").write_bytes(b"x")
            durations.append(time.monotonic() - start_time)
            time.sleep(1.5)
    print(f"{durations=}")
    assert_correct(max(durations) <= STALL_SECONDS)


if __name__ == "__main__":
    run_and_exit(run_case)
