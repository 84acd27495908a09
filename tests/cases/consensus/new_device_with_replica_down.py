"""While one replica is down, the only block server returns with copies of its LUNs. The originals
could still validate a log without later entries, so commits must wait. `status` must say why, and
they must resume with that replica, and then no longer need it. The control keeps the devices.
"""

import os
import signal
import subprocess

from case_setup import IS_CONTROL, BugReproduced, assert_correct, run_and_exit, start_cluster
from harness import wait_until


def run_case():
    with start_cluster(mounts=1, block_servers=1, size="64M") as cluster:
        # A server at a literal loopback address reports no host identity.
        cluster.stop()
        config_text = cluster.config_path.read_text()
        cluster.config_path.write_text(config_text.replace("127.0.0.1", "localhost"))
        cluster.start()
        leader_name = cluster.get_leader()
        follower_name = next(name for name in cluster.get_names("metadata-") if name != leader_name)
        cluster.kill(follower_name)
        cluster.kill("block-0", signal_number=signal.SIGTERM)
        for path in [] if IS_CONTROL else cluster.get_lun_paths():
            subprocess.run(["cp", "--sparse=always", path, f"{path}.new"], check=True)
            os.rename(f"{path}.new", path)
        cluster.start_process("block-0")
        root = cluster.get_mount_path(0)
        creator = cluster.start_child("mkdir", root / "shot")
        if not IS_CONTROL:
            wait_until(lambda: "a copy of one counts only while every replica runs"
                       in cluster.run_command("status", check=False).stdout,
                       "status named the cause")
            if creator.poll() is not None:
                print(f"mkdir ended without a witness: returncode={creator.returncode}")
                raise BugReproduced
            cluster.start_process(follower_name)
        assert_correct(creator.wait(15) == 0)
        cluster.start()
        cluster.run_command("wait-healthy")
        cluster.kill(follower_name)
        assert_correct(cluster.start_child("mkdir", root / "frame").wait(15) == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
