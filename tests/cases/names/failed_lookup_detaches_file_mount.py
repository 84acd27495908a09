"""On Linux 6.1 and 6.12, a failed lookup in a store outage detaches a bind mount on a regular file.

The control leaves out the outage.
"""

import os
import subprocess
import time

from case_calls import try_call
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


def run_case() -> None:
    with start_cluster(mounts=2, size="256M") as cluster:
        target = cluster.get_mount_path(0) / "settings"
        source = cluster.directory / "local-settings"
        target.write_text("shared")
        source.write_text("local")
        subprocess.run(["mount", "--bind", source, target], check=True)
        try:
            # A caches the attributes of the root, but not of the file, which B changes.
            time.sleep(1.5)
            os.utime(cluster.get_mount_path(1) / "settings")
            for _ in range(10):
                os.stat(target.parent)
                time.sleep(0.01)
            with cluster.pause_processes(*([] if IS_CONTROL else cluster.get_names("metadata-"))):
                print("read during the outage:", try_call(target.read_text))
            cluster.wait_until_writable(0)
            contents = target.read_text()
            print(f"after the recovery: contents={contents!r}, expected 'local'")
            assert_correct(contents == "local")
        finally:
            subprocess.run(["umount", "--quiet", target])


if __name__ == "__main__":
    run_and_exit(run_case)
