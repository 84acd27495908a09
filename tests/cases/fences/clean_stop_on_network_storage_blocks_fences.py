"""With `fence = "agent"` on a network file system, a clean stop and start of all services leaves
every member's fence unconfirmed until the block server's host reboots (FO4, P3).

Without a leader, only the LUN records the release. The store makes that server an unfenced writer,
and ProcessFencer::end_writer() refuses each process of its own boot, although this one has drained.
Only the type from fstatfs() is a mock. --control stops the block server before the replicas.
"""

import contextlib
import signal
import subprocess

from administration import edit_config
from case_setup import ARENAFS, IS_CONTROL, assert_correct, run_and_exit, start_cluster

LIBRARY_SOURCE = """#include <linux/magic.h>
#include <sys/vfs.h>
int fstatfs(int descriptor, struct statfs* status) {
  *status = (struct statfs){.f_type = NFS_SUPER_MAGIC};
  return 0;
}
int fstatfs64(int, struct statfs*) __attribute__((alias("fstatfs")));"""


def run_case():
    with start_cluster(mounts=1, size="256M", block_servers=1) as cluster:
        library_path = cluster.directory / "nfs_type.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library_path],
                       input=LIBRARY_SOURCE, text=True, check=True)
        with edit_config(cluster) as config:
            server = config["block_servers"][0]
            server["fence_agent"] = {"program": "/bin/false", "options_file": "/dev/null"}
            for lun in server["luns"]:
                lun.update(direct_io=True, fence="agent")

        def start_block_server():
            cluster.start_process("block-0", environment={"LD_PRELOAD": str(library_path)})
            cluster.run_command("wait-healthy")

        cluster.kill("block-0", signal_number=signal.SIGTERM)
        start_block_server()
        (cluster.get_mount_path(0) / "frame").write_bytes(b"data")
        replica_names = cluster.get_names("metadata-")
        groups = [replica_names, ["block-0"]]
        for names in reversed(groups) if IS_CONTROL else groups:
            cluster.kill(*names, signal_number=signal.SIGTERM)
        for name in replica_names:
            cluster.start_process(name)
        start_block_server()
        cluster.wait_until_writable(0)

        fence = cluster.start_child(ARENAFS, "fence", "mount-0", "--config", cluster.config_path)
        with contextlib.suppress(subprocess.TimeoutExpired):
            fence.wait(20)
        print(f"fence: exit_code={fence.poll()}; unfenced servers:",
              [lun["unfenced_servers"] for lun in cluster.get_status()["luns"]])
        assert_correct(fence.poll() == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
