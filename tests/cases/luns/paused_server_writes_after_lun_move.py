"""A block server that was only paused during `lun move --attest-off` destroys a file that was
closed later (P1, P3).
"""

import time

from administration import choose_address, edit_config
from case_calls import fill_volume, list_unreadable_files
from case_faults import attach_loop_devices
from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster
from fault_cluster import KIB, MIB
from harness import wait_until


def run_case():
    with start_cluster(mounts=2, block_servers=1, size="64M") as cluster, attach_loop_devices(
        cluster.get_lun_paths()
    ) as devices:
        cluster.enable_disk_stalls("block-0")
        stall_path = cluster.directory / "stalled-disks" / str(cluster.get_pid("block-0"))
        stall_path.write_text(f"{64 * KIB}\n")
        writer = cluster.start_child(
            "dd",
            "if=/dev/urandom",
            f"of={cluster.get_mount_path(0)}/scratch",
            "bs=1M",
            "count=4",
            "status=none",
        )
        cluster.wait_for_stalled_call("block-0")
        if IS_CONTROL:
            cluster.kill("block-0")
        else:
            cluster.pause("block-0")

        address = choose_address(cluster, 2)
        with edit_config(cluster) as config:
            config["block_servers"][0].update(name="block-1", address=address)
            for lun in config["block_servers"][0]["luns"]:
                lun.update(path=devices[lun["id"]], direct_io=True)
        cluster.start_process("block-1")
        wait_until(lambda: " started" in cluster.read_log("block-1"), "block-1 started")
        if run_and_print(
            cluster, "lun", "move", *range(len(devices)), "--attest-off", "block-0"
        ).returncode:
            return
        assert writer.wait(60) == 0
        (cluster.get_mount_path(0) / "scratch").unlink()
        assert run_and_print(cluster, "fence", "mount-0").returncode == 0
        contents = fill_volume(cluster.get_mount_path(1), MIB)

        stall_path.unlink()
        if not IS_CONTROL:
            cluster.resume("block-0")
        time.sleep(2)
        failures = list_unreadable_files(cluster.get_mount_path(0), contents)
        print(
            f"{len(failures)} of {len(contents)} files closed after the fence are damaged:"
            f" {failures}"
        )
        assert_correct(not failures)


if __name__ == "__main__":
    run_and_exit(run_case)
