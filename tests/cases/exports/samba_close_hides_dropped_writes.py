"""Through Samba, a close succeeds although a fence has dropped the handle's writes, if another
handle of that workstation has a byte-range lock on the file (P1, R4).

With `smbd force process locks`, a close(2) would release that lock, so smbd defers it and reports
success. --control takes no lock.
"""

from case_exports import enter_private_namespaces, start_samba
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from case_smb import LOCK_FAIL_IMMEDIATELY, LOCK_SHARED, SmbClient, SmbError

DATA = b"scene"
LOCK_OFFSET = 1 << 30


def run_case() -> None:
    enter_private_namespaces()
    with start_cluster(mounts=2, size="256M", paths=2) as cluster:
        start_samba(cluster, cluster.get_mount_path(0))
        client = SmbClient()
        locking_id, writing_id = client.open_file("project"), client.open_file("project")
        if not IS_CONTROL:
            client.change_lock(locking_id, LOCK_OFFSET, 1, LOCK_SHARED | LOCK_FAIL_IMMEDIATELY)
        client.write_range(writing_id, 0, DATA)
        with cluster.pause_processes("mount-0"):
            cluster.wait_for_confirmed_fences(["mount-0"])
        cluster.wait_until_writable(0)
        try:
            client.close_file(writing_id)
        except SmbError as error:
            print(f"the close failed: {error}")
            return
        contents = (cluster.get_mount_path(1) / "project").read_bytes()
    print(f"contents after a successful close: {contents!r}")
    assert_correct(contents == DATA)


if __name__ == "__main__":
    run_and_exit(run_case)
