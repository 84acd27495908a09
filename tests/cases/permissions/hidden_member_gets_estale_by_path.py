"""A container's mkdir gives ESTALE while B changes the directory's group. The caller is a member of
every group.
"""

import os
import subprocess
import sys

from case_containers import start_cluster_for_container
from case_setup import assert_correct, run_and_exit

GROUP_IDS = range(4000, 6000)
PROGRAM = """
import itertools, os, select
for index in itertools.count():
    if select.select([0], [], [], 0)[0]:
        break
    try:
        os.mkdir(str(index))
    except OSError as error:
        print(error.strerror)
        break
"""


def run_case() -> None:
    with start_cluster_for_container(mounts=2, size="64M") as cluster:
        a, b = (mount / "shots" for mount in cluster.get_mount_paths())
        b.mkdir()
        b.chmod(0o775)
        os.chown(b, 0, GROUP_IDS[0])
        process = cluster.start_child(sys.executable, "-c", PROGRAM, cwd=a, user=1001, group=1001,
                                      extra_groups=list(GROUP_IDS), stdin=subprocess.PIPE,
                                      stdout=subprocess.PIPE)
        for group_id in GROUP_IDS:
            if process.poll() is not None:
                break
            os.chown(b, 0, group_id)
        error_text = process.communicate()[0].strip()
        assert process.returncode == 0
    print(f"mkdir: {error_text or 'ok'}")
    assert_correct(not error_text)


if __name__ == "__main__":
    run_and_exit(run_case)
