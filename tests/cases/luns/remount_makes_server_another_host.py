"""The block servers crash, and the Btrfs of their LUN files is mounted again in the same boot. That
changes st_dev, so each server counts as another host and keeps its LUNs closed.
"""

from case_hosts import (create_stopped_cluster, mount_host_file_system, run_program,
                        verify_start)
from case_setup import run_and_exit


def run_case() -> None:
    with mount_host_file_system("btrfs") as host, create_stopped_cluster(host) as cluster:
        # A server with a literal loopback address has no host identity.
        head, separator, servers = cluster.config_path.read_text().partition("[[block_servers]]")
        cluster.config_path.write_text(head + separator + servers.replace("127.0.0.1", "localhost"))
        cluster.start()
        old_device = host.stat().st_dev
        cluster.kill(*cluster.get_names("block"))
        # The new file system takes a freed device number.
        while host.stat().st_dev == old_device:
            run_program("umount", host)
            run_program("mount", "--mkdir", "-t", "tmpfs", "tmpfs", host.parent / "other")
            run_program("mount", "-o", "loop", host.parent / "image", host)
        try:
            verify_start(cluster)
        finally:
            while (host.parent / "other").is_mount():
                run_program("umount", host.parent / "other")


if __name__ == "__main__":
    run_and_exit(run_case)
