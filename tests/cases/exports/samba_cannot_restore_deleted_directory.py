"""Through the shipped smb.conf, Previous Versions lists the files of a deleted directory, but
cannot open them (EX2).

The open gives NT_STATUS_OBJECT_PATH_NOT_FOUND with Samba 4.17.12. --control deletes only the file.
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
        version = schedule_hourly_snapshots(cluster, "/")
        (mount / "show/shot/frame").unlink()
        if not IS_CONTROL:
            (mount / "show/shot").rmdir()
        assert "frame" in run_smb_command(f"ls {version}/show/shot/*")
        output = run_smb_command(f"get {version}/show/shot/frame -")
    print(output)
    assert_correct("first\n" in output)


if __name__ == "__main__":
    run_and_exit(run_case)
