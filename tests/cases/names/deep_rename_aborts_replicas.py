"""An unprivileged rename into a directory 720,000 levels deep aborts every replica, also after a
restart (P1). The store must refuse each rename that would build such a tree.
"""

import contextlib
import errno
import glob
import itertools
import multiprocessing
import os
import subprocess
import time

from case_setup import ARENAFS, IS_CONTROL, BugReproduced, run_and_exit, start_mounts
from harness import wait_until

IS_CPU_HEAVY = True

MAX_DEPTH = 4096
CHAIN_LENGTH = 250
WORKER_COUNT = 3
BUILD_MOUNT_COUNT = 3
UNPRIVILEGED_ID = 65534
REPLICA_NAMES = ["metadata-0", "metadata-1", "metadata-2"]


def create_chain(parent, name):
    """Creates CHAIN_LENGTH nested directories and returns a descriptor of the deepest."""
    descriptor = os.dup(parent)
    for level in range(CHAIN_LENGTH):
        component = name if level == 0 else "d"
        os.mkdir(component, dir_fd=descriptor)
        child = os.open(component, os.O_PATH, dir_fd=descriptor)
        os.close(descriptor)
        descriptor = child
    return descriptor


def try_rename(source: str, **descriptors: int) -> bool:
    """Returns False if the store refuses the depth."""
    try:
        os.rename(source, "d", **descriptors)
    except OSError as error:
        assert error.errno == errno.ENAMETOOLONG, error
        return False
    return True


def serve_subtree(mount, index, connection):
    """Builds one deep subtree, then moves each received top-level name into its
    deepest directory.
    """
    os.setgid(UNPRIVILEGED_ID)
    os.setuid(UNPRIVILEGED_ID)
    os.mkdir(f"{mount}/work/{index}")
    root = os.open(f"{mount}/work/{index}", os.O_PATH)
    deepest = create_chain(root, "0")
    # Moving the old chain below a new one keeps every mkdir shallow, and so fast.
    for chain_index in itertools.count(1):
        bottom = create_chain(root, str(chain_index))
        is_moved = try_rename(str(chain_index - 1), src_dir_fd=root, dst_dir_fd=bottom)
        os.close(bottom)
        # `work` and `root` are two more levels.
        assert is_moved == (2 + (chain_index + 1) * CHAIN_LENGTH <= MAX_DEPTH)
        if not is_moved:
            break
    connection.send(None)
    while name := connection.recv():
        assert try_rename(f"{mount}/work/{name}", dst_dir_fd=deepest) == (name == "moved")
        connection.send(None)


def receive_reply(connection):
    wait_until(connection.poll, "a worker replied")
    connection.recv()


def list_dead_replicas(directory):
    names = []
    for path in sorted(glob.glob(directory + "/run/metadata-*.pid")):
        try:
            with open(path) as pid_file, open(f"/proc/{int(pid_file.read())}/stat") as stat_file:
                is_dead = stat_file.read().rpartition(") ")[2].startswith("Z")
        except OSError:
            is_dead = True
        if is_dead:
            names.append(os.path.basename(path)[: -len(".pid")])
    return names


def read_log_lines(directory, name, text):
    with open(f"{directory}/log/{name}.log", errors="replace") as log:
        return [line.strip() for line in log if text in line]


def force_snapshots(directory, path):
    """Grows the log by 75 MiB, and waits until each replica has written a snapshot or
    has exited.
    """

    def count_snapshots(name):
        return len(read_log_lines(directory, name, "wrote a snapshot"))

    initial_counts = {name: count_snapshots(name) for name in REPLICA_NAMES}
    with contextlib.suppress(OSError):
        for _ in range(1200):
            os.setxattr(path, "user.padding", bytes(65536))
    wait_until(
        lambda: len(list_dead_replicas(directory)) >= 2
        or all(count_snapshots(name) > initial_counts[name] for name in REPLICA_NAMES),
        "every replica wrote a snapshot",
    )
    time.sleep(3)


def run_scenario(directory):
    other_mount = f"{directory}/mnt/{BUILD_MOUNT_COUNT}"
    os.umask(0)
    os.mkdir(other_mount + "/work")
    os.mkdir(other_mount + "/work/moved")
    with open(other_mount + "/frame", "w") as frame:
        frame.write("confirmed")
    start_time = time.monotonic()
    connections, workers = [], []
    for index in range(WORKER_COUNT):
        connection, worker_connection = multiprocessing.Pipe()
        connections.append(connection)
        mount = f"{directory}/mnt/{index % BUILD_MOUNT_COUNT}"
        workers.append(
            multiprocessing.Process(
                target=serve_subtree, args=(mount, index, worker_connection), daemon=True
            )
        )
        workers[-1].start()
        worker_connection.close()
    try:
        for connection in connections:
            receive_reply(connection)
        for index in range(1, WORKER_COUNT):
            connections[index].send(str(index - 1))
            receive_reply(connections[index])
        print(f"built the trees in {time.monotonic() - start_time:.0f} s", flush=True)
        wait_until(
            lambda: not glob.glob(directory + "/metadata-*/snapshot.taking"),
            "the snapshots ended",
        )
        if not IS_CONTROL:
            connections[0].send("moved")
            receive_reply(connections[0])
    finally:
        for worker in workers:
            worker.kill()
            worker.join()
    # The retry record stays until the next mutation of mount 0, so another mount causes the
    # snapshot.
    force_snapshots(directory, other_mount + "/frame")
    dead_replicas = list_dead_replicas(directory)
    print(f"dead replicas: {dead_replicas}")
    for name in dead_replicas:
        print(name, *read_log_lines(directory, name, "CHECK("))
    if not dead_replicas:
        return
    subprocess.run([ARENAFS, "cluster", "up", directory], capture_output=True, timeout=90)
    time.sleep(8)
    print(f"dead replicas 8 s after a restart: {list_dead_replicas(directory)}")
    raise BugReproduced


def run_case():
    with start_mounts("--size", "256M", mount_count=BUILD_MOUNT_COUNT + 1) as (directory, *_):
        run_scenario(directory)


if __name__ == "__main__":
    run_and_exit(run_case)
