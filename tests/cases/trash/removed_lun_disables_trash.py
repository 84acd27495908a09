"""After `lun remove` of a sparse LUN whose host file system was over 90% full, the trash of the
whole volume keeps nothing, although the array is empty and no LUN is on that file system any more.
`trash list` still shows the policy of 24 hours.

GrantScheduler::host_available_bytes_ changes only when a LUN's server reports. The last report of a
removed LUN stays until the leader changes, and compute_excess_bytes() purges every entry within 25
ms. Promises TR1 and TR7.
"""

import os
import subprocess
import tempfile
import time
from pathlib import Path

from administration import edit_config
from case_setup import (IS_CONTROL, MIB, assert_correct, create_cluster_with_cleanups, run_and_exit,
                        run_and_print)
from harness import wait_until

OPEN_BUG = "G10"


def run_case():
    with create_cluster_with_cleanups() as (cluster, cleanups):
        host = Path(tempfile.mkdtemp(prefix="arenafs-host-"))
        cleanups.callback(os.rmdir, host)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64M", "tmpfs", host], check=True)
        cleanups.callback(subprocess.run, ["umount", host])
        cluster.start(mounts=1, size="256M", paths=2)
        cluster.run_command("trash", "set", "/", "--keep", "24h")
        with edit_config(cluster) as config:
            config["block_servers"][0]["luns"].append(
                {"id": 20, "path": str(host / "20"), "size": "66M"})
        cluster.run_command("format", "--lun", 20)
        cluster.run_command("lun", "add", 20)
        mount_path = cluster.get_mount_path(0)
        if not IS_CONTROL:
            usage = os.statvfs(host)
            (host / "other-data").write_bytes(bytes(usage.f_bavail * usage.f_frsize - 4 * MIB))
            (mount_path / "probe").touch()
            (mount_path / "probe").unlink()
            wait_until(lambda: cluster.get_status()["trash_entry_count"] == 0,
                       "the trash yielded to the full host, as documented")
        run_and_print(cluster, "lun", "remove", 20, check=True)
        (host / "other-data").unlink(missing_ok=True)
        time.sleep(5)

        (mount_path / "scene").write_text("a week of work")
        (mount_path / "scene").unlink()
        time.sleep(2)
        run_and_print(cluster, "trash", "list", "/")
        run_and_print(cluster, "trash", "restore", "/scene")
        assert_correct((mount_path / "scene").exists())


if __name__ == "__main__":
    run_and_exit(run_case)
