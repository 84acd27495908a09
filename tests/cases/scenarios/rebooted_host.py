"""The free space after a reboot of a block server's host."""

import signal
import uuid

from administration import edit_config
from case_calls import try_call, write_file
from case_faults import attach_loop_devices
from case_setup import ARENAFS, IS_CONTROL, MIB, assert_correct, start_cluster

BOOT_SCRIPT = ("umount --all --lazy --no-canonicalize --types fuse.arenafs,fuseblk.arenafs; "
               'mount --bind "$1" /proc/sys/kernel/random/boot_id && shift && exec "$@"')


def boot_server(cluster, boot_id):
    path = cluster.directory / f"boot-{uuid.uuid4()}"
    path.write_text(f"{boot_id}\n")
    with open(cluster.directory / "log/block-0.log", "a") as log:
        process = cluster.start_child(
            "unshare", "--mount", "--propagation", "private", "sh", "-c", BOOT_SCRIPT, "sh", path,
            ARENAFS, "block-server", "--config", cluster.config_path, "--name", "block-0",
            cwd=cluster.directory, stderr=log)
    (cluster.directory / "run/block-0.pid").write_text(f"{process.pid}\n")
    cluster.run_command("wait-healthy")
    return process


def run_case(uses_devices=False):
    """--control restarts the block server in the same boot."""
    with start_cluster(mounts=4, block_servers=1, size="1G") as cluster, attach_loop_devices(
        cluster.get_lun_paths() if uses_devices else []
    ) as devices:
        cluster.kill("block-0", signal_number=signal.SIGTERM)
        with edit_config(cluster) as config:
            server = config["block_servers"][0]
            server["address"] = server["address"].replace("127.0.0.1", "localhost")
            for lun, device in zip(server["luns"], devices):
                lun["path"] = device
        boot_id = uuid.uuid4()
        process = boot_server(cluster, boot_id)
        for round_index in range(9):
            paths = [root / f"frame-{root.name}" for root in cluster.get_mount_paths()]
            outcomes = {try_call(write_file, path, bytes(32 * MIB)) for path in paths}
            if outcomes != {"ok"}:
                break
            for path in paths:
                path.unlink()
            process.kill()
            process.wait()
            process = boot_server(cluster, boot_id if IS_CONTROL else uuid.uuid4())
            cluster.restart_mounts(range(4))
            status = cluster.get_status()
            print(f"reboot_count={round_index + 1} free_bytes={status['free_bytes']} "
                  f"capacity_bytes={status['capacity_bytes']}")
        print(f"outcomes={outcomes}")
        process.kill()
        assert_correct(outcomes == {"ok"})
