"""`lun add` of a LUN that has a standby in the file exits with 0, but the standby never attaches
it. `wait-healthy`, the first step of a rolling restart, then never succeeds. After a restore,
`backup adopt --all` stops at that LUN, so the later LUNs stay closed until the standby is
restarted.

attach_lun() in src/block_server/block_server.cc reads only `luns`, and add_luns() in
src/cli/commands/lun_commands.cc asks only the owner. Promises O3 (no restart), O6 and A10.
"""

import shutil

from administration import edit_config
from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster

LUN_ID = 20


def run_case():
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        with edit_config(cluster) as config:
            owner, standby = config["block_servers"]
            owner["luns"].append(
                {"id": LUN_ID, "path": "luns/added.img", "size": "66M", "fence": "process"})
            if not IS_CONTROL:
                standby["standby_luns"].append({"id": LUN_ID})
        cluster.run_command("format", "--lun", LUN_ID)
        run_and_print(cluster, "lun", "add", LUN_ID, check=True)
        health = run_and_print(cluster, "wait-healthy", "--timeout", "15s")
        backup_path = cluster.directory / "metadata.backup"
        cluster.run_command("backup", "create", backup_path)

        names = cluster.get_names("metadata-")
        cluster.kill(*names)
        for name in names:
            shutil.rmtree(cluster.directory / name)
        cluster.run_command("backup", "restore", backup_path, "--name", names[0])
        for name in names:
            cluster.start_process(name)
        cluster.get_leader()
        adoption = run_and_print(cluster, "backup", "adopt", "--all")
        assert_correct(health.returncode == 0 and adoption.returncode == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
