"""After a block server has lost its storage for 3 s, no member's fence is confirmed again (B3, FO4,
K10).

Its LUNs move, and its drain fails with the fdatasync. It does not repeat the drain when the storage
returns, and `process` and `agent` do not end a server that answers. So it stays an unfenced writer,
and the arenas that had a grant stay withheld, until an administrator restarts it.
"""

import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from case_storage_loss import enable_storage_loss, interrupt_storage, run_writers


def run_case():
    """--control pauses block-0 instead."""
    with start_cluster(mounts=2, size="1G", paths=2) as cluster:
        cluster.set_timers(failback_delay="5s")
        flag_path = enable_storage_loss(cluster, "block-0")
        with run_writers(cluster.get_mount_path(0)) as errors:
            interrupt_storage(cluster, "block-0", flag_path, is_pause=IS_CONTROL)
        assert not errors
        time.sleep(5)

        result = cluster.run_command("fence", "mount-1", check=False)
        status = cluster.get_status()
        print(f"fence: exit_code={result.returncode} {result.stderr.strip()}")
        print(f"withheld_bytes={status['withheld_bytes']}",
              {lun["id"]: lun["unfenced_servers"] for lun in status["luns"]})
        assert_correct(result.returncode == 0 and status["withheld_bytes"] == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
