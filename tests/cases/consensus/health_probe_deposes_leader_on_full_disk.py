"""On an idle cluster whose replicas' disks are full, the log writes of wait-healthy make the leader
hand over to a replica that cannot write either, so reads give EIO.

The control runs no wait-healthy.
"""

import contextlib
import os
import random
import shutil
import subprocess
import tempfile
import time

from case_calls import try_call
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster


def run_case() -> None:
    with contextlib.ExitStack() as cleanups:
        image = cleanups.enter_context(tempfile.NamedTemporaryFile())
        image.truncate(96 * MIB)
        host = cleanups.enter_context(tempfile.TemporaryDirectory())
        subprocess.run(["mkfs.ext4", "-q", image.name], check=True)
        subprocess.run(["mount", "-o", "loop", image.name, host], check=True)
        cleanups.callback(subprocess.run, ["umount", host])
        cluster = cleanups.enter_context(start_cluster(mounts=2, size="256M"))
        cluster.set_timers(operation_timeout="5s")
        names = cluster.get_names("metadata-")
        cluster.stop()
        for name in names:
            os.symlink(shutil.move(cluster.directory / name, host), cluster.directory / name)
        cluster.start()
        for name in ("frame", "other"):
            (cluster.get_mount_path(0) / name).write_bytes(bytes(9000))
        time.sleep(8)
        deadline = time.monotonic() + 25
        while time.monotonic() < deadline:
            for block_size in ("1M", "4k", "1k"):
                subprocess.run(f"dd if=/dev/zero bs={block_size} >>{host}/fill; sync -f {host}",
                               shell=True, stderr=subprocess.DEVNULL)
            call_count = 0
            while not IS_CONTROL and call_count < 1000:
                call_count += 1
                if cluster.run_command("wait-healthy", "--timeout", "2s", check=False).returncode:
                    break
            time.sleep(2)
            if not cluster.get_status()["leader"]:
                time.sleep(8)
            outcome = try_call((cluster.get_mount_path(1) / "frame").read_bytes)
            print(f"{call_count=} read: {outcome}")
            os.unlink(f"{host}/fill")
            assert_correct(outcome == "ok")
            cluster.run_command("wait-healthy")
            # Varies the space that remains in each log's last block.
            cluster.run_command("transfer-leadership", random.choice(names), check=False)
            time.sleep(1.5)


if __name__ == "__main__":
    run_and_exit(run_case)
