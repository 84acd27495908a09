"""`lun move --attest-off` withholds the arenas of a block server that is only paused. The restore
of an earlier backup forgets that, so the server's pending write destroys a file that is closed
after the restore (P1, P3, O5).
"""

import shutil
import time

from administration import choose_address, edit_config
from case_calls import fill_volume, list_unreadable_files
from case_faults import attach_loop_devices
from case_setup import IS_CONTROL, KIB, MIB, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "N460"


# --control takes the backup after the move.
def run_case() -> None:
    with (start_cluster(mounts=2, block_servers=1, size="64M", paths=1) as cluster,
          attach_loop_devices(cluster.get_lun_paths()) as devices):
        backup_path, scratch_path = cluster.directory / "backup", cluster.get_mount_path(0) / "tmp"
        cluster.enable_disk_stalls("block-0")
        if not IS_CONTROL:
            cluster.run_command("backup", "create", backup_path)
        stall_path = cluster.directory / "stalled-disks" / str(cluster.get_pid("block-0"))
        stall_path.write_text(f"{64 * KIB}\n")
        writer = cluster.start_child("dd", "if=/dev/urandom", f"of={scratch_path}", "bs=1M",
                                     "count=4", "status=none")
        cluster.wait_for_stalled_call("block-0")
        cluster.pause("block-0")

        address = choose_address(cluster, 2)
        with edit_config(cluster) as config:
            config["block_servers"][0].update(name="block-1", address=address)
            for lun in config["block_servers"][0]["luns"]:
                lun.update(path=devices[lun["id"]], direct_io=True)
        cluster.start_server("block-1")
        cluster.run_command("lun", "move", *range(len(devices)), "--attest-off", "block-0")
        assert writer.wait() == 0
        scratch_path.unlink()
        if IS_CONTROL:
            cluster.run_command("backup", "create", backup_path)

        replica_names = cluster.get_names("metadata-")
        cluster.kill(*replica_names)
        for name in replica_names:
            shutil.rmtree(cluster.directory / name)
        cluster.run_command("backup", "restore", backup_path, "--name", "metadata-0")
        for name in replica_names:
            cluster.start_server(name)
        cluster.get_leader()
        cluster.run_command("backup", "adopt", "--all")
        for index in range(2):
            cluster.wait_until_writable(index)
        contents = fill_volume(cluster.get_mount_path(1), MIB)

        stall_path.unlink()
        cluster.resume("block-0")
        time.sleep(2)
        failures = list_unreadable_files(cluster.get_mount_path(0), contents)
        print(f"{len(failures)} of {len(contents)} files are damaged: {failures}")
        assert_correct(not failures)


if __name__ == "__main__":
    run_and_exit(run_case)
