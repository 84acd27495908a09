"""After a LUN was briefly truncated and is whole again, its files give EIO for ever and scrub
reports nothing (P1).
"""

import os
import time

from case_calls import get_read_outcome, read_file, write_file
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster


def run_case():
    with start_cluster(mounts=2, size="256M") as cluster:
        data = os.urandom(MIB)
        write_file(cluster.get_mount_path(0) / "frame", data)
        lun_id = cluster.run_json_command("info", cluster.get_mount_path(0) / "frame")["extents"][
            0
        ]["lun_id"]
        lun_path = cluster.get_lun_paths()[lun_id]
        contents = read_file(lun_path)

        # Only the reserved area remains. One read meets the fault (not with --control), and the LUN
        # is repaired.
        os.truncate(lun_path, 2 * MIB)
        if not IS_CONTROL:
            print(
                "read during the fault:",
                get_read_outcome(cluster.get_mount_path(0) / "frame", data),
            )
        with open(lun_path, "r+b") as lun:
            lun.seek(2 * MIB)
            lun.write(contents[2 * MIB:])

        # The documented step after a repair of a `read_error`.
        exit_code = cluster.run_command("scrub", "run", "--wait", check=False).returncode
        print(f"after the repair, `scrub run --wait` exited with {exit_code}")
        outcomes = []
        for _ in range(5):
            outcomes.append(get_read_outcome(cluster.get_mount_path(1) / "frame", data))
            time.sleep(2)
        findings = cluster.run_command("scrub", "findings", check=False).stdout.strip()
        print(f"reads on another mount: {outcomes}\nfindings: {findings}")
        print(
            f"`fsck` exited with {cluster.run_command('fsck', check=False).returncode},"
            " `wait-healthy` with"
            f" {cluster.run_command('wait-healthy', '--timeout', '5s', check=False).returncode}"
        )
        cluster.stop()
        cluster.start()
        print(
            "read after a restart of the cluster:",
            get_read_outcome(cluster.get_mount_path(1) / "frame", data),
        )
    assert_correct(outcomes[-1] == "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
