"""After an interrupted first `cluster up`, its repetition deletes the LUN files of another cluster
that uses the --data-dir (P1).
"""

import os
import signal
import subprocess
import tempfile
from pathlib import Path

import harness
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


def interrupt_first_start(directory, data_directory):
    """Sends SIGINT, as Ctrl-C does, to a first `cluster up` before it has formatted a LUN."""
    process = subprocess.Popen(
        [
            harness.ARENAFS,
            "cluster",
            "up",
            directory,
            "--mounts",
            "32",
            "--size",
            "1G",
            "--data-dir",
            data_directory,
        ],
        start_new_session=True,
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )
    while not (directory / ".unformatted.toml").exists():
        assert process.poll() is None
    os.killpg(process.pid, signal.SIGINT)
    process.wait()
    assert not (directory / "arenafs.toml").exists() and not any(data_directory.iterdir())


def run_case():
    with tempfile.TemporaryDirectory(prefix="arenafs-case-") as root:
        first_directory, data_directory = Path(root, "first"), Path(root, "luns")
        try:
            if not IS_CONTROL:
                interrupt_first_start(first_directory, data_directory)
            with start_cluster(mounts=1, size="128M", data_dir=data_directory) as cluster:
                path = cluster.get_mount_path(0) / "frame"
                data = os.urandom(1 << 20)
                path.write_bytes(data)
                cluster.stop()

                result = harness.run_arenafs(
                    "cluster",
                    "up",
                    first_directory,
                    "--mounts",
                    0,
                    "--size",
                    "128M",
                    "--data-dir",
                    data_directory,
                    check=False,
                )
                print(
                    "cluster up of the first directory: exit code"
                    f" {result.returncode} {result.stderr.strip()}"
                )
                harness.run_arenafs("cluster", "down", first_directory, check=False)

                result = harness.run_arenafs("cluster", "up", cluster.directory, check=False)
                print(f"cluster up of the second directory: exit code {result.returncode}")
                print(result.stderr.strip()[-300:])
                assert_correct(result.returncode == 0)
                assert_correct(path.read_bytes() == data)
        finally:
            harness.run_arenafs("cluster", "down", first_directory, check=False)


if __name__ == "__main__":
    run_and_exit(run_case)
