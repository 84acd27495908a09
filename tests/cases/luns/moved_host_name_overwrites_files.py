"""After a block server's host name moves to a standby host, the old host's stalled write destroys a
closed file (P1, P3).
"""

import os
import signal
import time

from administration import edit_config
from case_calls import fill_volume, list_unreadable_files
from case_faults import attach_loop_devices, enter_mount_namespace, restart_with_host_name
from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster
from fault_cluster import KIB, MIB


def run_case():
    enter_mount_namespace()
    with start_cluster(mounts=2, block_servers=1, size="64M") as cluster, attach_loop_devices(
        cluster.get_lun_paths()
    ) as devices:
        hosts_path = restart_with_host_name(cluster)
        cluster.enable_disk_stalls("block-0")
        old_pid = cluster.get_pid("block-0")
        stall_path = cluster.directory / "stalled-disks" / str(old_pid)

        # The old host hangs with a data write in its I/O path. In the control, it has none.
        stall_path.write_text(f"{64 * KIB}\n")
        copy_command = [
            "dd",
            "if=/dev/urandom",
            f"of={cluster.get_mount_path(0)}/scratch",
            "bs=1M",
            "count=4",
            "status=none",
        ]
        if not IS_CONTROL:
            writer = cluster.start_child(*copy_command)
            cluster.wait_for_stalled_call("block-0")
        cluster.pause("block-0")

        # The standby host takes the name and starts. Nobody runs `lun move` or attests anything.
        hosts_path.write_text("127.0.0.3 array-host\n")
        with edit_config(cluster) as config:
            for lun in config["block_servers"][0]["luns"]:
                lun.update(path=devices[lun["id"]], direct_io=True)
        cluster.start_process("block-0")
        if run_and_print(cluster, "wait-healthy", "--timeout", "15s").returncode != 0:
            print("the store refused the second host")
            return
        if not IS_CONTROL:
            assert writer.wait(60) == 0
            (cluster.get_mount_path(0) / "scratch").unlink()
        assert run_and_print(cluster, "fence", "mount-0").returncode == 0
        contents = fill_volume(cluster.get_mount_path(1), MIB)

        stall_path.unlink()
        os.kill(old_pid, signal.SIGCONT)
        open_count = cluster.read_log("block-0").count(" is open")
        time.sleep(3)
        print(
            "LUN openings in the 3 s after the old host resumed:",
            cluster.read_log("block-0").count(" is open") - open_count,
        )
        os.kill(old_pid, signal.SIGKILL)
        cluster.restart_mounts([0])
        failures = list_unreadable_files(cluster.get_mount_path(0), contents)
        print(
            f"{len(failures)} of {len(contents)} files closed after the fence are damaged:"
            f" {failures}"
        )
        assert_correct(not failures)


if __name__ == "__main__":
    run_and_exit(run_case)
