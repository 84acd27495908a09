"""The threads that a peak of load starts exit after it."""

from harness import SMALL_FARM, wait_until
from leak_checks import GROWTH_TOLERANCES, read_resource_usage


def test_threads_exit_after_a_peak_of_load(start_cluster):
    cluster = start_cluster(mounts=1, metadata_servers=1, block_servers=1)

    def get_thread_counts():
        return [read_resource_usage(cluster.get_pid(name))["thread_count"]
                for name in cluster.get_names()]

    def has_surplus_threads():
        return any(count > initial_count + GROWTH_TOLERANCES["thread_count"][0]
                   for count, initial_count in zip(get_thread_counts(), initial_counts))

    initial_counts = get_thread_counts()
    cluster.run_bench("farm", "--threads", 16, "--duration", 2, *SMALL_FARM[2:])
    print(f"initial_counts={initial_counts} peak_counts={get_thread_counts()}")
    wait_until(lambda: not has_surplus_threads(), "the idle threads exited")
    cluster.run_bench("farm", "--threads", 16, "--duration", 1, *SMALL_FARM[2:])
