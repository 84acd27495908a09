"""While no LUN accepts writes, a mkdir makes the files beside it unreadable, a deletion frees
nothing, and `wait-healthy` passes (P1). The control leaves the mutations out.
"""

from case_calls import get_read_outcome, try_call, write_file
from case_faults import insert_write_protection
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster
from harness import wait_until

DATA = b"pixels" * 1000


def run_case():
    with start_cluster(mounts=2, size="64M") as cluster:
        cluster.set_timers(operation_timeout="4s")
        a, b = cluster.get_mount_paths()
        write_file(a / "frame", DATA)
        write_file(a / "scratch", bytes(MIB))
        with insert_write_protection(cluster) as is_protected:
            is_protected.set()
            if IS_CONTROL:
                assert_correct(get_read_outcome(b / "frame", DATA) == "ok")
                return
            inode_count = cluster.get_status()["inode_count"]
            mutations = [try_call((a / "shot").mkdir), try_call((b / "scratch").unlink)]
            reads = [get_read_outcome(mount / "frame", DATA) for mount in (a, b)]
            wait_until(lambda: "watermark" in cluster.run_command("status", check=False).stdout,
                       "a background raise failed")
            health = cluster.run_command("wait-healthy", "--timeout", "1s", check=False)
            print(f"mutations: {mutations}; reads: {reads}; wait-healthy: {health.stderr}")
            assert_correct(set(mutations + reads) == {"ok"})
            assert_correct("watermark" in health.stderr)
            wait_until(lambda: cluster.get_status()["inode_count"] == inode_count,
                       "the deleted file was reclaimed")
            is_protected.clear()
            cluster.run_command("wait-healthy")
            write_file(a / "later", DATA)
            assert_correct(get_read_outcome(b / "later", DATA) == "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
