"""After a crash and restart of the gateway's daemon, a connected SMB client can open no file until
it connects again (EX1).

Its smbd process keeps a working directory on the dead mount. --control has no crash.
"""

from case_exports import enter_private_namespaces, start_samba
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from case_smb import SmbClient, SmbError

OPEN_BUG = "G11"


def run_case():
    enter_private_namespaces()
    with start_cluster(mounts=1, size="256M") as cluster:
        start_samba(cluster, cluster.get_mount_path(0))
        client = SmbClient()
        client.close_file(client.open_file("scene"))
        if not IS_CONTROL:
            cluster.kill("mount-0")
            cluster.start()
        SmbClient().open_file("frame")
        try:
            client.open_file("scene")
        except SmbError as error:
            print(f"the earlier connection got {error}")
            assert_correct(False)


if __name__ == "__main__":
    run_and_exit(run_case)
