"""`lun move --reuse-space` must not let the admitted write of a paused host, which no probe
reaches, destroy a file that was closed later (P3). The control leaves the flag out.
"""

import os
import signal
import time

from administration import edit_config
from case_calls import fill_volume, list_unreadable_files
from case_faults import attach_loop_devices, enter_mount_namespace, restart_with_host_name
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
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
        stall_path.write_text(f"{64 * KIB}\n")
        scratch_path = cluster.get_mount_path(0) / "scratch"
        writer = cluster.start_child("dd", "if=/dev/urandom", f"of={scratch_path}", "bs=1M",
                                     "count=4", "status=none")
        cluster.wait_for_stalled_call("block-0")
        cluster.pause("block-0")
        try:
            # The name moves, so the old host has no address that the store knows.
            hosts_path.write_text("127.0.0.3 array-host\n")
            with edit_config(cluster) as config:
                for lun in config["block_servers"][0]["luns"]:
                    lun.update(path=devices[lun["id"]], direct_io=True)
            cluster.start_process("block-0")
            cluster.run_command("lun", "move", *range(len(devices)), "--attest-off", "block-0")
            if not IS_CONTROL:
                cluster.run_command("lun", "move", *range(len(devices)), "--reuse-space",
                                    check=False)
            assert writer.wait(60) == 0
            scratch_path.unlink()
            cluster.run_command("fence", "mount-0")
            contents = fill_volume(cluster.get_mount_path(1), MIB)
            stall_path.unlink()
            os.kill(old_pid, signal.SIGCONT)
            time.sleep(2)
        finally:
            os.kill(old_pid, signal.SIGKILL)
        failures = list_unreadable_files(cluster.get_mount_path(0), contents)
        print(f"{len(failures)} of {len(contents)} files are damaged: {failures}")
        assert_correct(not failures)


if __name__ == "__main__":
    run_and_exit(run_case)
