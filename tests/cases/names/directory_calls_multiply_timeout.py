"""While the array is paused, concurrent calls in one directory time out in turn."""

from concurrent.futures import ThreadPoolExecutor, wait

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

TIMEOUT_SECONDS = 10


def run_case() -> None:
    """The control gives each call its own directory."""
    with start_cluster(mounts=1, size="64M") as cluster:
        cluster.set_timers(operation_timeout=f"{TIMEOUT_SECONDS}s")
        paths = [cluster.get_mount_path(0) / f"shot-{index * IS_CONTROL}" / f"frame-{index}"
                 for index in range(8)]
        for path in paths:
            path.parent.mkdir(exist_ok=True)
        with ThreadPoolExecutor() as executor, cluster.pause_processes("block-0", "block-1"):
            calls = [executor.submit(path.touch, exist_ok=False) for path in paths]
            waiting_count = len(wait(calls, 1.5 * TIMEOUT_SECONDS).not_done)
    print(f"{waiting_count=}")
    assert_correct(waiting_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
