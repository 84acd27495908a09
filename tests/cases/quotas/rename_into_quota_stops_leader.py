"""The rename of an empty directory into a quota stops the leader for seconds, if an unrelated file
with many hard links in a deep directory is being written. Calls on other mounts give EIO.

renew_allowances() walks the ancestors of every link of every file with a write lease, under the
leader's lock. It needs no privilege. N190 covers only the links below the renamed directory.
Promises R23 and P5.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from case_calls import MutationProbe, try_call
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "G18"
IS_CPU_HEAVY = True
DEPTH = 12000
LINK_COUNT = 16000
RENAME_COUNT = 4


# --control does not write the file.
def run_case():
    with start_cluster(mounts=2, size="256M", paths=2) as cluster, ThreadPoolExecutor(16) as pool:
        mount_path, other_mount_path = cluster.get_mount_paths()
        names = [f"empty-{index}" for index in range(RENAME_COUNT)]
        for name in ("links", "show", *names):
            (mount_path / name).mkdir()
        (mount_path / "log").touch()
        list(pool.map(lambda index: os.link(mount_path / "log", mount_path / f"links/{index}"),
                      range(LINK_COUNT)))
        os.chdir(mount_path)
        for _ in range(DEPTH):
            os.mkdir("d")
            os.chdir("d")
        os.rename(mount_path / "links", "links")
        os.chdir("/")

        cluster.run_command("quota", "set", "/show", "--bytes", "1G")
        initial_term = cluster.get_status()["term"]
        probe = MutationProbe(other_mount_path)
        outcomes = []
        with open(mount_path / "log", "wb", 0) as file:
            for name in names:
                outcomes.append("ok" if IS_CONTROL else try_call(file.write, b"line\n"))
                start_time = time.monotonic()
                outcomes.append(try_call(os.rename, mount_path / name, mount_path / "show" / name))
                print(f"rename: {outcomes[-1]} after {time.monotonic() - start_time:.1f} s")
                if set(outcomes) != {"ok"}:
                    break
            cluster.wait_until_writable(1)
            probe.stop_calls()
            try_call(file.close)
        cluster.get_leader()
        term = cluster.get_status()["term"]
        print(f"term: {initial_term} -> {term}")
        assert_correct(set(outcomes) == {"ok"} and not probe.error_names and term == initial_term)


if __name__ == "__main__":
    run_and_exit(run_case)
