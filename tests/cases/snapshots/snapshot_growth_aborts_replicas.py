"""After snapshots of nested directories, `chmod -R` exhausts the memory of the replicas. A majority
aborts, and a replica can abort again when it restarts with the same memory.

The first change of an inode saves a copy of it for each enclosing directory that has a snapshot.
check_state_size() refuses no change of attributes, so the state grows to several times the metadata
limit. Extended attributes only shorten the run. Promises ML1 and P1.
"""

import os
import signal
import time

from case_calls import try_call
from case_setup import ARENAFS, IS_CONTROL, KIB, MIB, assert_correct, run_and_exit, start_cluster

# The metadata limit is an eighth of it.
MEMORY_LIMIT = 768 * MIB
# 72 MiB of extended attributes, which is below the 84 MiB from which snapshots are refused.
FILE_COUNT = 384
ATTRIBUTES_PER_FILE = 3


def start_replicas(cluster, names):
    for name in names:
        with open(cluster.directory / "log" / f"{name}.log", "a") as log:
            process = cluster.start_child(
                "prlimit", f"--data={MEMORY_LIMIT}", ARENAFS, "metadata-server", "--config",
                cluster.config_path, "--name", name, cwd=cluster.directory, stdout=log, stderr=log)
        (cluster.directory / "run" / f"{name}.pid").write_text(f"{process.pid}\n")


def list_dead_replicas(cluster):
    return [name for name in cluster.get_names("metadata-") if not cluster.is_running(name)]


def run_case():
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        cluster.kill(*cluster.get_names("metadata-"), signal_number=signal.SIGTERM)
        start_replicas(cluster, cluster.get_names("metadata-"))
        cluster.wait_until_writable(0)
        mount_path = cluster.get_mount_path(0)
        directory = mount_path.joinpath(*"abcdefghij")
        directory.mkdir(parents=True)
        paths = [directory / str(index) for index in range(FILE_COUNT)]
        for path in paths:
            path.touch()
            for index in range(ATTRIBUTES_PER_FILE):
                os.setxattr(path, f"user.{index}", bytes(64 * KIB))
        for root in [directory] if IS_CONTROL else [directory, *directory.parents]:
            if root.is_relative_to(mount_path):
                cluster.run_command("snapshot", "create", root, "daily", check=False)

        for path in paths:
            if (outcome := try_call(os.chmod, path, 0o600)) != "ok":
                print(f"chmod of file {path.name}: {outcome}")
                break
        dead_names = list_dead_replicas(cluster)
        print(f"dead replicas: {dead_names}")
        if dead_names:
            start_replicas(cluster, dead_names)
            time.sleep(20)
            print(f"dead replicas 20 s after their restart: {list_dead_replicas(cluster)}")
            # Without the logs of the aborts, the exit code is 1 instead of PROCESS_CRASHED.
            for name in cluster.get_names("metadata-"):
                print(name, *(line for line in cluster.read_log(name).splitlines()
                              if "what():" in line or "the metadata has size" in line), sep="\n  ")
                if cluster.is_running(name):
                    cluster.kill(name)
                (cluster.directory / "log" / f"{name}.log").write_text("")
        assert_correct(not dead_names)


if __name__ == "__main__":
    run_and_exit(run_case)
