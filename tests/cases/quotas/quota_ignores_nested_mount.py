"""`quota set` on a mount inside a mount limits the hidden directory, and exits with 0."""

import subprocess

import harness
from case_setup import IS_CONTROL, BugReproduced, run_and_exit, run_and_print, start_cluster


def run_case():
    with start_cluster(mounts=1, size="64M") as cluster:
        mount = cluster.get_mount_path(0)
        (mount / "ember").mkdir()
        target = (cluster.directory if IS_CONTROL else mount) / "current"
        target.mkdir()
        subprocess.run(["mount", "--bind", mount / "ember", target], check=True)
        try:
            if run_and_print(cluster, "quota", "set", target, "--bytes", "1MiB").returncode != 0:
                return
            try:
                (target / "frame").write_bytes(bytes(8 << 20))
            except OSError as error:
                print(f"write: {error}")
                return
            print("8 MiB were written below a limit of 1 MiB")
            print(harness.run_arenafs("du", target).stdout)
            raise BugReproduced
        finally:
            subprocess.run(["umount", target], check=True)


if __name__ == "__main__":
    run_and_exit(run_case)
