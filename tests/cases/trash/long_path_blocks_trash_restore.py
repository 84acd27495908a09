"""One deleted path of over 4,096 bytes makes `trash restore` of the whole tree fail, before it has
restored any entry, and so does each repetition.

list_trash() replaces the start of such a path with "...". The command uses that text as the path,
sorts it first, finds no parent, and stops. Promises TR4 and TR5.
"""

import os
import subprocess

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "G2"


def run_case():
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        cluster.run_command("trash", "set", "/", "--keep", "24h")
        show = cluster.get_mount_path(0) / "show"
        show.mkdir()
        (show / "scene").write_text("scene")
        os.chdir(show)
        for _ in range(16 if IS_CONTROL else 17):
            os.mkdir("d" * 250)
            os.chdir("d" * 250)
        os.chdir("/")
        subprocess.run(["rm", "-rf", show], check=True)
        result = cluster.run_command("trash", "restore", "/show", check=False)
        print(f"exit code {result.returncode}: {result.stderr[:60]} [...] {result.stderr[-60:]}")
        assert_correct((show / "scene").exists())


if __name__ == "__main__":
    run_and_exit(run_case)
