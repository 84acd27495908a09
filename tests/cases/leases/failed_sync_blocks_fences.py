"""One failed fdatasync on one LUN keeps every later fence unconfirmed until its server restarts."""

import os
import subprocess

from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster
from fault_cluster import MIB


def run_case():
    with start_cluster(mounts=2, size="128M") as cluster:
        cluster.set_timers(operation_timeout="15s")
        a, b = cluster.get_mount_paths()
        if not IS_CONTROL:
            # Fails the syncs of LUN 0 only, and only while strace is attached.
            tracer = cluster.start_child(
                "strace",
                "-f",
                "-o",
                os.devnull,
                "-p",
                cluster.get_pid("block-0"),
                "-P",
                cluster.get_lun_paths()[0],
                "-e",
                "trace=fdatasync",
                "-e",
                "inject=fdatasync:error=EIO",
                stderr=subprocess.PIPE,
            )
            assert "attached" in tracer.stderr.readline()
        (a / "frame").write_bytes(os.urandom(64 * MIB))
        if not IS_CONTROL:
            tracer.terminate()
            tracer.wait(10)
            assert cluster.get_counter("block.sync_failed") == 1
        (a / "frame").unlink()
        (a / "small").write_bytes(b"data")
        cluster.kill("mount-0")
        result = run_and_print(cluster, "fence", "mount-0")
        member = cluster.get_member("mount-0")
        print(f"mount-0: state={member['state']} arena_count={member['arena_count']}")
        assert_correct(result.returncode == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
