"""A restore waits for the store epoch lease of each old replica that may still run."""

import subprocess
import time

from administration import edit_config
from harness import ARENAFS

# Exceeds the membership lease, for which every restore waits.
OBSERVATION_SECONDS = 9


def test_refused_connections_need_an_attestation(cluster):
    # Only a literal loopback address proves that a server shares the restore's machine.
    cluster.stop()
    cluster.config_path.write_text(
        cluster.config_path.read_text().replace("127.0.0.1", "localhost"))
    cluster.start()
    (cluster.get_mount_path(0) / "frame").write_bytes(b"pixels")
    path = cluster.create_backup()
    cluster.destroy_store()
    # The lease that the witnesses have recorded applies.
    with edit_config(cluster) as config:
        config.setdefault("timers", {})["store_epoch_lease"] = "6s"

    restore = cluster.start_child(ARENAFS, "backup", "restore", path, "--name", "metadata-1",
                                  "--config", cluster.config_path, stderr=subprocess.PIPE)
    assert "waiting 300 s" in restore.stderr.readline()
    time.sleep(OBSERVATION_SECONDS)
    assert restore.poll() is None
    restore.terminate()
    restore.communicate()

    result = cluster.restore_backup(path, "--force", "--attest-stopped")
    assert "waiting" not in result.stderr
    cluster.adopt_and_start()
    assert (cluster.get_mount_path(0) / "frame").read_bytes() == b"pixels"
