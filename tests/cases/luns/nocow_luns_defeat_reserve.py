"""Btrfs refuses to clone a reserve with checksums into a LUN file with `chattr +C`. A copy that
shares the LUN's blocks makes an overwrite need that reserve.
"""

import subprocess

from case_hosts import (create_stopped_cluster, mount_host_file_system, run_program,
                        verify_start_on_full_host)
from case_setup import assert_correct, run_and_exit


def run_case() -> None:
    with mount_host_file_system("btrfs") as host:
        run_program("chattr", "+C", host)
        with create_stopped_cluster(host) as cluster:
            (host / "backup").mkdir()
            # Only the LUN files keep the flag.
            run_program("chattr", "-C", host)
            for path in host.rglob(".*.reserve-*"):
                path.unlink()
            cluster.start()
            cluster.stop()
            run_program("cp", "--reflink=always", *cluster.get_lun_paths(), host / "backup")
            # Each refused clone frees a reserved block, so a start alone can succeed by chance.
            # The copies inherit the flag from their directory, as the LUN files did.
            result = subprocess.run(
                ["cp", "--reflink=always", next(host.rglob(".*.reserve-0")), host / "backup"])
            assert_correct(result.returncode == 0)
            verify_start_on_full_host(cluster, host)


if __name__ == "__main__":
    run_and_exit(run_case)
