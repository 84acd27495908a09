"""Two `sync` commands that start together both join as `sync-0`, so one fences the other and fails
(SY2). No fault is needed.
"""

import os
import subprocess

from case_setup import ARENAFS, IS_CONTROL, KIB, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "G23"
COMMAND_COUNT = 4
ROUND_COUNT = 5


# --control runs the same commands one after another.
def run_case():
    with start_cluster(mounts=1, size="1G", paths=2) as cluster:
        source = cluster.directory / "source"
        source.mkdir()
        for index in range(100):
            (source / f"frame-{index}").write_bytes(os.urandom(64 * KIB))
        for round_index in range(ROUND_COUNT):
            commands = []
            for index in range(COMMAND_COUNT):
                commands.append(cluster.start_child(
                    ARENAFS, "sync", source, f"/show-{round_index}-{index}", "--config",
                    cluster.config_path, stdout=subprocess.PIPE, stderr=subprocess.STDOUT))
                if IS_CONTROL:
                    commands[-1].wait()
            outputs = [command.communicate(timeout=150)[0] for command in commands]
            for command, output in zip(commands, outputs):
                print(f"exit_code={command.returncode}: {output.splitlines()[-1]}")
            print(cluster.run_command("events").stdout[:1000])
            assert_correct(all(command.returncode == 0 for command in commands))
            assert_correct(not cluster.get_fences())


if __name__ == "__main__":
    run_and_exit(run_case)
