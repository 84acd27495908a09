"""`lun remove` accepts the LUNs of the only running block server, because it counts the room of a
dead one. Every write of every mount then fails, also after the command has failed, until `--cancel`
(O1, O2, R16).
"""

from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, run_and_print, start_cluster

OPEN_BUG = "G10"


# --control names the LUNs of the dead server, as the administrator intended.
def run_case():
    with start_cluster(mounts=1, size="256M", paths=1) as cluster:
        cluster.set_timers(operation_timeout="10s")
        path = cluster.get_mount_path(0) / "frame"
        cluster.kill("block-1")
        path.write_bytes(bytes(MIB))
        lun_ids = [lun["id"] for lun in cluster.run_json_command("lun", "list")
                   if lun["server"] == ("block-1" if IS_CONTROL else "block-0")]
        run_and_print(cluster, "lun", "remove", *lun_ids, "--timeout", "5s")
        run_and_print(cluster, "lun", "list")
        try:
            path.write_bytes(bytes(MIB))
        except OSError as error:
            print(f"the write has failed: {error}")
            assert_correct(False)


if __name__ == "__main__":
    run_and_exit(run_case)
