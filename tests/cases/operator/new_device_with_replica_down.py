"""While one replica is down, the only block server stops cleanly and returns with another device
for its LUNs. The store then commits nothing more. The control keeps the devices.
"""

import os
import signal
import subprocess
import time

from case_setup import IS_CONTROL, run_and_exit, run_and_print, start_cluster


def run_case():
    with start_cluster(mounts=1, block_servers=1, size="64M") as cluster:
        # A server at a literal loopback address reports no host identity.
        cluster.stop()
        config_text = cluster.config_path.read_text()
        cluster.config_path.write_text(config_text.replace("127.0.0.1", "localhost"))
        cluster.start()
        leader_name = cluster.get_leader()
        cluster.kill(next(name for name in cluster.get_names("metadata-") if name != leader_name))
        cluster.kill("block-0", signal_number=signal.SIGTERM)
        for path in [] if IS_CONTROL else cluster.get_lun_paths():
            subprocess.run(["cp", "--sparse=always", path, f"{path}.new"], check=True)
            os.rename(f"{path}.new", path)
        cluster.start_process("block-0")
        time.sleep(10)
        run_and_print(cluster, "status")
        creator = cluster.start_child("mkdir", cluster.get_mount_path(0) / "shot")
        try:
            outcome = f"exit code {creator.wait(15)}"
        except subprocess.TimeoutExpired:
            outcome = "no result after 15 s"
        print(f"mkdir: {outcome}")
        cluster.start()
        return outcome != "exit code 0"


if __name__ == "__main__":
    run_and_exit(run_case)
