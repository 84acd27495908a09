"""A restore makes a block server take over a LUN that has moved away from it, if it once started
with a file that listed the LUN. Every configuration file is current at the time of the restore.
"""

import shutil
import signal
import time

from administration import edit_config
from case_faults import attach_loop_devices
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, run_and_print, start_cluster


def run_case() -> None:
    """--control restarts the former server with the edited file."""
    with (start_cluster(mounts=1, size="256M") as cluster,
          attach_loop_devices(cluster.get_lun_paths()[-1:]) as devices):
        server_config_path = cluster.write_config_variant("block-1.toml", {})
        cluster.kill("block-1", signal_number=signal.SIGTERM)
        with edit_config(cluster) as config:
            lun = config["block_servers"][1]["luns"].pop()
            config["block_servers"][0]["luns"].append(lun | {"path": devices[0]})
        cluster.run_command("lun", "move", lun["id"])
        cluster.start_process("block-1", None if IS_CONTROL else server_config_path)
        cluster.run_command("wait-healthy", "--timeout", "20s")
        # docs/operations.md: "Afterwards, copy the edited configuration file to every machine".
        shutil.copy(cluster.config_path, server_config_path)

        backup_path = cluster.directory / "metadata.backup"
        cluster.run_command("backup", "create", backup_path)
        names = cluster.get_names("metadata-")
        cluster.kill(*names)
        for name in names:
            shutil.rmtree(cluster.directory / name)
        run_and_print(cluster, "backup", "restore", backup_path, "--name", names[0], check=True)
        cluster.run_command("backup", "adopt", "--all")
        time.sleep(1)
        # The two servers race for the registration, but not for the owner record.
        with open(cluster.directory / lun["path"], "rb") as file:
            assert_correct(b"block-1" not in file.read(MIB))
        for name in names:
            cluster.start_process(name)
        result = run_and_print(cluster, "wait-healthy", "--timeout", "20s")
        has_former_server_opened = f"LUN {lun['id']} is open" in cluster.read_log(
            "block-1").rpartition("block-1 started")[2]
        print(f"{has_former_server_opened=}")
        is_clean = run_and_print(cluster, "fsck").returncode == 0
        assert_correct(not has_former_server_opened)
        assert_correct(result.returncode == 0)
        assert_correct(is_clean)


if __name__ == "__main__":
    run_and_exit(run_case)
