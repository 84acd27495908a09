"""F_GETLK reports an unrelated local process as the holder of a lock on another node."""

import contextlib
import subprocess
import sys

from case_setup import ARENAFS, IS_CONTROL, assert_correct, run_and_exit, start_cluster

# Runs with a boot ID of its own, which stands for a node. Prints the holder that a child process
# finds, after it has tried to take the lock itself.
NODE_PROGRAM = """
import contextlib, fcntl, os, struct, subprocess, sys, time
program, config_path, name, mount_point = sys.argv[1:]
daemon = subprocess.Popen([program, "mount", "--config", config_path, "--name", name, mount_point],
                          stderr=subprocess.DEVNULL)
while not os.path.ismount(mount_point) and daemon.poll() is None:
    time.sleep(0.05)
with open(mount_point + "/file", "a+b") as file:
    with contextlib.suppress(BlockingIOError):
        fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    if os.fork() == 0:
        reply = fcntl.fcntl(file, fcntl.F_GETLK, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0))
        print(struct.unpack("hhqqi4x", reply)[4], flush=True)
        os._exit(0)
    sys.stdin.read()
daemon.terminate()
daemon.wait()
"""


def run_case() -> None:
    """The control has only the holder's node."""
    expected_ids = []
    reported_ids = []
    with start_cluster(mounts=1, size="256M") as cluster, contextlib.ExitStack() as nodes:
        config_path = cluster.directory / "arenafs.toml"
        for index in range(1 if IS_CONTROL else 2):
            name = f"node-{index}"
            (cluster.directory / name).mkdir()
            subprocess.run([ARENAFS, "keygen", "--config", config_path, "--mount", name],
                           check=True, stdout=subprocess.DEVNULL)
            boot_id_path = cluster.directory / f"{name}.boot_id"
            boot_id_path.write_text(name)
            node = nodes.enter_context(subprocess.Popen(
                ["unshare", "--mount", "sh", "-ec",
                 'mount --bind "$0" /proc/sys/kernel/random/boot_id; exec "$@"', boot_id_path,
                 sys.executable, "-c", NODE_PROGRAM, ARENAFS, config_path, name,
                 cluster.directory / name],
                stdin=subprocess.PIPE, stdout=subprocess.PIPE))
            expected_ids.append(0 if index else node.pid)
            reported_ids.append(int(node.stdout.readline()))
    print(f"l_pid on each node: {reported_ids}, expected {expected_ids}")
    assert_correct(reported_ids == expected_ids)


if __name__ == "__main__":
    run_and_exit(run_case)
