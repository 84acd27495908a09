"""Through the shipped smb.conf, the previous version of a directory with a schedule is listed as
empty, without an error (EX2).

The listing ends after ".", at "..", which is in no snapshot. --control has the schedule on the
share's root instead of on /show.
"""

from case_exports import enter_private_namespaces, schedule_hourly_snapshots, start_samba
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "G11"


def run_case():
    enter_private_namespaces()
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        mount = cluster.get_mount_path(0)
        (mount / "show/shot").mkdir(parents=True)
        (mount / "show/notes").write_text("first\n")
        run_smb_command = start_samba(cluster, mount)
        version = schedule_hourly_snapshots(cluster, "/" if IS_CONTROL else "/show")
        assert version in run_smb_command("allinfo show")
        listing = run_smb_command(f"ls {version}/show/*")
    names = sorted(line.split()[0] for line in listing.splitlines() if line.startswith("  "))
    print(f"names in {version}/show: {names}")
    assert_correct({"notes", "shot"} <= set(names))


if __name__ == "__main__":
    run_and_exit(run_case)
