"""Follows "A missing LUN" in docs/backup.md: the storage of a LUN that was removed after the
backup is gone. A blank replacement lets the scrub pass finish, and only that LUN's files give EIO.
"""

import os
import shutil
import signal

from administration import edit_config
from case_calls import list_unreadable_files
from case_setup import ARENAFS, MIB, assert_correct, run_and_exit, run_and_print, start_cluster
from harness import wait_until

LUN_ID = 1


def run_case() -> None:
    with start_cluster(mounts=1, size="128M", block_servers=1, paths=1) as cluster:
        mount_path, backup_path = cluster.get_mount_path(0), cluster.directory / "backup"
        contents = {f"frame-{index}": os.urandom(MIB) for index in range(32)}
        for name, data in contents.items():
            (mount_path / name).write_bytes(data)
        cluster.run_command("backup", "create", backup_path)
        cluster.run_command("lun", "remove", LUN_ID)
        complete_config = cluster.config_path.read_text()
        lun_path = cluster.get_lun_paths()[LUN_ID]
        lun_size = lun_path.stat().st_size
        with edit_config(cluster) as config:
            del config["block_servers"][0]["luns"][LUN_ID]
        cluster.kill("block-0", signal_number=signal.SIGTERM)
        lun_path.unlink()
        cluster.start_server("block-0")
        cluster.run_command("wait-healthy")

        replica_names = cluster.get_names("metadata-")
        cluster.kill(*replica_names)
        for name in replica_names:
            shutil.rmtree(cluster.directory / name)
        run_and_print(cluster, "backup", "restore", backup_path, "--name", "metadata-0", check=True)
        for name in replica_names:
            cluster.start_server(name)
        cluster.get_leader()
        run_and_print(cluster, "backup", "adopt", "--all", check=True)

        lun_path.touch()
        os.truncate(lun_path, lun_size)
        cluster.config_path.write_text(complete_config)
        run_and_print(cluster, "lun", "repair", LUN_ID, "--force", check=True)
        # The adoption would fail only after its timeout of 30 s.
        adoption = cluster.start_child(ARENAFS, "backup", "adopt", "--lun", LUN_ID,
                                       "--config", cluster.config_path)
        wait_until(lambda: "is an outdated copy or damaged" in cluster.read_log("block-0"),
                   "block-0 has verified the adopted LUN")
        adoption.kill()
        adoption.wait()
        run_and_print(cluster, "lun", "move", LUN_ID, "--accept-data-loss", check=True)
        cluster.run_command("wait-healthy")
        cluster.wait_until_writable(0)
        scrub = run_and_print(cluster, "scrub", "run", "--wait")
        failures = list_unreadable_files(mount_path, contents)
        print(f"{len(failures)} of {len(contents)} files are damaged: {failures}")
        assert_correct(0 < len(failures) < len(contents))
        assert_correct(all(failure.endswith("Input/output error") for failure in failures))
        assert_correct(f"finding_count={len(failures)}" in scrub.stdout)


if __name__ == "__main__":
    run_and_exit(run_case)
