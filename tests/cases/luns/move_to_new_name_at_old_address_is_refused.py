"""`lun move --attest-off` takes a new block server at the dead one's address for the dead one."""

from administration import choose_address, edit_config
from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster
from harness import wait_until


def run_case() -> None:
    """--control gives the new server another address."""
    with start_cluster(mounts=1, size="256M") as cluster:
        cluster.kill("block-1")
        with edit_config(cluster) as config:
            server = config["block_servers"][1]
            server["name"] = "block-2"
            if IS_CONTROL:
                server["address"] = choose_address(cluster, 20)
        cluster.start_process("block-2")
        wait_until(lambda: cluster.get_server("block-2")["state"] != "unreachable",
                   "block-2 answered")
        lun_ids = [lun["id"] for lun in server["luns"]]
        result = run_and_print(cluster, "lun", "move", *lun_ids, "--attest-off", "block-1")
        assert_correct(result.returncode == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
