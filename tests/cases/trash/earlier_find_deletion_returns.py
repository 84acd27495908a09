"""Files that `find -delete` had removed earlier return with the restore of a later `rm -rf`, and
the output does not mention it.

precedes_removal() joins every deletion with an open parent to the last recursive removal, unless
a file was created in between. Promise TR4. The control removes the file with `rm`.
"""

import os
import subprocess

from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster

OPEN_BUG = "G2"


def run_case():
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        cluster.run_command("trash", "set", "/", "--keep", "24h")
        shot = cluster.get_mount_path(0) / "shot"
        removal = "rm shot/rejected" if IS_CONTROL else "find shot -name rejected -delete"
        subprocess.run(f"mkdir shot; touch shot/frame shot/rejected; {removal}; sleep 2; "
                       "rm -rf shot", shell=True, cwd=shot.parent, check=True)
        run_and_print(cluster, "trash", "restore", shot, check=True)
        names = sorted(os.listdir(shot))
    print(f"names: {names}, expected ['frame']")
    assert_correct(names == ["frame"])


if __name__ == "__main__":
    run_and_exit(run_case)
