"""One replica with its directory from before `format --force` rejoins with another history (C2, C4,
C10, P1).

A directory is identified only by the volume id and the name, and each format uses the same
terms. The leader therefore takes the old entries for its own. The replica becomes a healthy
follower, and when it leads, the acknowledged files are gone.
"""

import os
import shutil
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster


def write_files(cluster, prefix, count):
    contents = {f"{prefix}-{index}": os.urandom(100000) for index in range(count)}
    for name, data in contents.items():
        (cluster.get_mount_path(0) / name).write_bytes(data)
    return contents


def run_case():
    """--control starts the replica with an old directory of the same format."""
    with start_cluster(mounts=2, size="256M", paths=2) as cluster:
        directory, old_directory = cluster.directory / "metadata-2", cluster.directory / "old"
        write_files(cluster, "trial", 20)
        old_term = cluster.get_status()["term"]
        cluster.stop()
        shutil.copytree(directory, old_directory)
        # The first term depends on which replica wins the first election.
        for _ in range(0 if IS_CONTROL else 20):
            cluster.run_command("format", "--force")
            cluster.start()
            if cluster.get_status()["term"] == old_term:
                break
            cluster.stop()
        cluster.start()
        contents = write_files(cluster, "frame", 50)

        cluster.kill("metadata-2")
        shutil.rmtree(directory)
        old_directory.rename(directory)
        cluster.start_process("metadata-2")
        # A replica that refuses the directory is correct too.
        if run_and_print(cluster, "wait-healthy", "--timeout", "20s").returncode == 0:
            run_and_print(cluster, "transfer-leadership", "metadata-2", "--timeout", "20s")
        time.sleep(3)

        try:
            names = os.listdir(cluster.get_mount_path(1))
        except OSError as error:
            names = [error.strerror]
        missing_names = set(contents) - set(names)
        print(f"{len(missing_names)} of {len(contents)} closed files are missing; other names: "
              f"{sorted(set(names) - set(contents))[:4]}")
        assert_correct(not missing_names)


if __name__ == "__main__":
    run_and_exit(run_case)
