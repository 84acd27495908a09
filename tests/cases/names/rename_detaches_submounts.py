"""A directory rename on another mount removes a container's read-only bind mount, so its job
overwrites assets.
"""

import os
import subprocess

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts


# The job sees the show at $2, and its assets read-only.
JOB = """
mount --bind "$1" "$2" && mount --bind -o ro "$2/assets" "$2/assets" || exit
echo ready
read line
echo -n overwritten > "$2/assets/texture"
exit 0
"""


def run_case(directory, a, b):
    os.makedirs(a + "/show/assets")
    os.mkdir(directory + "/job")
    with open(a + "/show/assets/texture", "w") as file:
        file.write("published")
    job = subprocess.Popen(
        [
            "unshare",
            "--mount",
            "--propagation",
            "private",
            "bash",
            "-c",
            JOB,
            "job",
            a + "/show",
            directory + "/job",
        ],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    try:
        assert job.stdout.readline() == b"ready\n"
        # The control renames through the job's own mount.
        renamer = a if IS_CONTROL else b
        os.rename(renamer + "/show", renamer + "/show.v2")
        assert not os.path.exists(a + "/show")
    finally:
        job.communicate(b"\n")
    with open(b + "/show.v2/assets/texture") as file:
        content = file.read()
    print(f"the file under the job's read-only bind mount holds {content!r}")
    assert_correct(content == "published")


def run_on_mounts():
    with start_mounts("--size", "512M") as paths:
        run_case(*paths)


if __name__ == "__main__":
    run_and_exit(run_on_mounts)
