"""Two concurrent `backup create --keep 1` commands exit with 0 and leave no backup."""

import os
import subprocess
import time

from case_setup import ARENAFS, IS_CONTROL, BugReproduced, run_and_exit, start_cluster

ATTEMPT_COUNT = 40


def run_case():
    with start_cluster(mounts=0, size="64M") as cluster:
        output_directory = cluster.directory / "backups"
        output_directory.mkdir()
        command = [ARENAFS, "backup", "create", output_directory, "--keep", "1",
                   "--config", cluster.config_path]
        for attempt_index in range(ATTEMPT_COUNT):
            processes = []
            for _ in range(2):
                processes.append(cluster.start_child(*command, stdout=subprocess.DEVNULL))
                if IS_CONTROL:
                    processes[-1].wait()
                # The file names have a resolution of 1 ms.
                time.sleep(0.002)
            exit_codes = [process.wait() for process in processes]
            if 0 in exit_codes and not os.listdir(output_directory):
                print(f"FAIL: no backup is left: {attempt_index=} {exit_codes=}")
                raise BugReproduced


if __name__ == "__main__":
    run_and_exit(run_case)
