"""After `lun move`, a resumed old server that cannot read the owner record admits a fenced mount's
queued writes (P3).
"""

import os
import signal
import subprocess
import time
from pathlib import Path

import harness
from administration import choose_address, edit_config
from case_calls import fill_volume, list_unreadable_files
from case_faults import attach_loop_devices
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from fault_cluster import KIB, MIB
from harness import wait_until
from tcp_proxy import BLACK_HOLE


OWNER_OFFSET = 192 * KIB


def run_case():
    with start_cluster(mounts=2, block_servers=1, size="64M") as cluster, attach_loop_devices(
        cluster.get_lun_paths()
    ) as devices:
        lun_paths = cluster.get_lun_paths()
        # block-0 reaches the store through the proxies of mount-0, whose address for block-0 stays
        # direct.
        network = cluster.insert_proxies([0])
        proxy_config_path = cluster.directory / "proxies-0.toml"
        proxy_config_path.write_text(
            proxy_config_path.read_text().replace(
                f'"{network.array[0].address}"', f'"{cluster.get_address("block-0")}"'
            )
        )
        cluster.kill("block-0", signal_number=signal.SIGTERM)
        cluster.start_process(
            "block-0",
            proxy_config_path,
            {"LD_PRELOAD": str(harness.BUILD_DIRECTORY / "libbad_sectors.so")},
        )
        cluster.restart_mounts([0])
        a, b = cluster.get_mount_paths()
        (a / "scratch").write_bytes(os.urandom(4 * MIB))

        network.store.set_policy(BLACK_HOLE)
        cluster.pause("block-0")
        cluster.start_child(
            "dd",
            "if=/dev/urandom",
            f"of={a}/scratch",
            "bs=64K",
            "count=1",
            "status=none",
            stderr=subprocess.DEVNULL,
        )
        time.sleep(1)
        cluster.pause("mount-0")

        address = choose_address(cluster, 2)
        with edit_config(cluster) as config:
            config["block_servers"][0].update(name="block-1", address=address)
            for lun in config["block_servers"][0]["luns"]:
                lun.update(path=devices[lun["id"]], direct_io=True)
        cluster.start_process("block-1")
        wait_until(lambda: " started" in cluster.read_log("block-1"), "block-1 started")
        cluster.run_command("lun", "move", *range(len(devices)), "--attest-off", "block-0")
        cluster.run_command("fence", "mount-0", check=False)
        cluster.wait_for_confirmed_fences(["mount-0"])
        contents = fill_volume(b, MIB)

        for path in [] if IS_CONTROL else lun_paths:
            Path(f"{path}.bad-sector").write_text(str(OWNER_OFFSET))
        cluster.resume("block-0")
        time.sleep(3)
        cluster.kill("block-0", "mount-0")
        cluster.kill("mount-1", signal_number=signal.SIGTERM)
        cluster.start_process("mount-1")
        wait_until(lambda: os.path.ismount(b), "mount-1 was mounted", 20)
        failures = list_unreadable_files(b, contents)
        print(
            f"{len(failures)} of {len(contents)} files closed after the fence are damaged:"
            f" {failures}"
        )
        assert_correct(not failures)


if __name__ == "__main__":
    run_and_exit(run_case)
