"""B's chmod gives ESTALE to a container's rename that both modes permit."""

import collections
import itertools
import multiprocessing
import os
import time

from case_calls import try_call, write_file
from case_containers import start_cluster_for_container
from case_setup import assert_correct, run_and_exit

USER_ID = 1000
GROUP_ID = 500
RENAME_COUNT = 200


def rename_files(mount, results):
    os.chdir(mount)
    os.setgroups([GROUP_ID])
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    outcomes = collections.Counter()
    for index in range(RENAME_COUNT):
        write_file(f"work/{index}", b"")
        outcomes[try_call(os.rename, f"work/{index}", f"done/{index}")] += 1
    results.put(dict(outcomes))


def run_case():
    with start_cluster_for_container(mounts=2) as cluster:
        directories = [cluster.get_mount_path(1) / name for name in ("work", "done")]
        for directory in directories:
            directory.mkdir()
            os.chown(directory, 0, GROUP_ID)
            directory.chmod(0o770)
        results = multiprocessing.Queue()
        job = multiprocessing.Process(target=rename_files,
                                      args=(cluster.get_mount_path(0), results))
        job.start()
        modes = itertools.cycle((0o770, 0o775))
        while job.is_alive():
            mode = next(modes)
            for directory in directories:
                directory.chmod(mode)
            time.sleep(0.03)
        outcomes = results.get(timeout=5)
    print(f"outcomes of rename: {outcomes}")
    assert_correct(set(outcomes) == {"ok"})


if __name__ == "__main__":
    run_and_exit(run_case)
