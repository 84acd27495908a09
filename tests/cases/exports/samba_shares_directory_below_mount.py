"""If Samba starts before the mount, a client's upload succeeds, and lands in the directory below
the mount point (EX1).

--control starts the mount first.
"""

import signal

from case_exports import enter_private_namespaces, start_samba
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


def run_case():
    enter_private_namespaces()
    with start_cluster(mounts=2, size="256M") as cluster:
        source = cluster.directory / "scene"
        source.write_text("text")
        if not IS_CONTROL:
            cluster.kill("mount-0", signal_number=signal.SIGTERM)
        run_smb_command = start_samba(cluster, cluster.get_mount_path(0))
        print(output := run_smb_command(f"put {source} early"))
        assert_correct("NT_STATUS" in output or (cluster.get_mount_path(1) / "early").exists())
        cluster.start()
        print(run_smb_command(f"put {source} late"))
        assert_correct((cluster.get_mount_path(1) / "late").exists())


if __name__ == "__main__":
    run_and_exit(run_case)
