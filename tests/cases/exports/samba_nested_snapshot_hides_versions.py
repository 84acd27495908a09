"""One snapshot of a subdirectory removes all hourly versions below it from Previous Versions (EX2).

With shadow:snapdirseverywhere, Samba reads only the nearest .snapshots. A daily schedule on the
subdirectory has the same effect. --control creates no second snapshot.
"""

from case_exports import enter_private_namespaces, schedule_hourly_snapshots, start_samba
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "G11"


def run_case():
    enter_private_namespaces()
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        mount = cluster.get_mount_path(0)
        (mount / "show/shot").mkdir(parents=True)
        (mount / "show/shot/frame").write_text("first\n")
        run_smb_command = start_samba(cluster, mount)
        version = schedule_hourly_snapshots(cluster, "/show")
        assert version in run_smb_command("allinfo show/shot/frame")
        if not IS_CONTROL:
            cluster.run_command("snapshot", "create", "/show/shot", "approved")
        is_listed = version in run_smb_command("allinfo show/shot/frame")
    print(f"version={version} is_listed={is_listed}")
    assert_correct(is_listed)


if __name__ == "__main__":
    run_and_exit(run_case)
