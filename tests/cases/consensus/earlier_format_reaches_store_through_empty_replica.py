"""A refused replica of an earlier format permanently disables the only intact replica, once the
leader restarts with an empty directory (C2, C4, P1).

FormatIdentity::check_request() accepts every request while the receiver has no id. The empty one
votes for the old one, whose format has had a restore, and takes its term. Responses have no format
id, so the intact replica takes that term too, and records that its store epoch has ended. It never
campaigns again, also after the old directory was emptied. --control keeps the old replica stopped.
"""

import shutil
import signal
import time

from case_calls import list_unreadable_files
from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster


def run_case():
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        directory, old_directory = cluster.directory / "metadata-2", cluster.directory / "old"
        backup_path = cluster.directory / "trial.backup"
        cluster.run_command("backup", "create", backup_path)
        cluster.kill("mount-0", signal_number=signal.SIGTERM)
        cluster.kill(*cluster.get_names("metadata-"))
        cluster.run_command("backup", "restore", backup_path, "--name", "metadata-2", "--force")
        cluster.run_command("backup", "adopt", "--all")
        cluster.start()
        cluster.stop()
        shutil.copytree(directory, old_directory)
        cluster.run_command("format", "--force")
        cluster.start()
        cluster.set_timers(operation_timeout="10s")
        cluster.run_command("transfer-leadership", "metadata-1")
        (cluster.get_mount_path(0) / "frame").write_bytes(b"data")

        cluster.kill("metadata-2")
        shutil.rmtree(directory)
        old_directory.rename(directory)
        if not IS_CONTROL:
            cluster.start_process("metadata-2")
        time.sleep(2)
        assert not list_unreadable_files(cluster.get_mount_path(0), {"frame": b"data"})
        cluster.kill("metadata-1")
        shutil.rmtree(cluster.directory / "metadata-1")
        cluster.start_process("metadata-1")
        time.sleep(6)

        # The remedy that `status` names.
        if not IS_CONTROL:
            cluster.kill("metadata-2")
        shutil.rmtree(directory)
        cluster.start_process("metadata-2")
        is_healthy = run_and_print(cluster, "wait-healthy", "--timeout", "10s").returncode == 0
        if not is_healthy:
            names = cluster.get_names("metadata-")
            cluster.kill(*names)
            for name in names:
                if name != "metadata-0":
                    shutil.rmtree(cluster.directory / name)
                cluster.start_process(name)
            is_healthy = run_and_print(cluster, "wait-healthy", "--timeout", "8s").returncode == 0
        assert_correct(is_healthy)
        assert_correct(not list_unreadable_files(cluster.get_mount_path(0), {"frame": b"data"}))


if __name__ == "__main__":
    run_and_exit(run_case)
