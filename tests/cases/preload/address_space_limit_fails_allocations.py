"""With the preload library, a job script on the volume fails after `ulimit -v` (PL1).

The shell's read of its script maps the block cache, which is up to 8 GiB of address space. The
library checks RLIMIT_AS only before that. Once the job sets a lower limit, each allocation fails.
"""

import subprocess

from case_calls import write_file
from case_preload import COMMAND_PREFIX
from case_setup import assert_correct, run_and_exit, start_mounts

OPEN_BUG = "G13"
JOB_SCRIPT = b"""
ulimit -v 100000
for ((frame = 0; frame < 20000; ++frame)); do names[frame]=frame.$frame.exr; done
echo "${#names[@]} frames"
"""


def run_case():
    with start_mounts("--size", "1G", mount_count=1) as (_, mount):
        write_file(f"{mount}/job.sh", JOB_SCRIPT)
        results = [subprocess.run([*COMMAND_PREFIX, "bash", "job.sh"], cwd=mount, text=True,
                                  capture_output=True) for _ in range(3)]
    for result in results:
        print(f"exit code {result.returncode}: {(result.stdout + result.stderr).strip()}")
    assert_correct(all(result.stdout == "20000 frames\n" for result in results))


if __name__ == "__main__":
    run_and_exit(run_case)
