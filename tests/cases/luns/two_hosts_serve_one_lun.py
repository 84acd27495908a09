"""After a block server's host name moves, the old and the new host both serve its LUNs, and closed
files give EIO (P1).
"""

import os
import signal
import time

from administration import edit_config
from case_calls import list_unreadable_files
from case_faults import attach_loop_devices, enter_mount_namespace, restart_with_host_name
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from fault_cluster import KIB, MIB
from harness import wait_until


def run_case():
    enter_mount_namespace()
    with start_cluster(mounts=2, block_servers=1, size="32M") as cluster, attach_loop_devices(
        cluster.get_lun_paths()
    ) as devices:
        hosts_path = restart_with_host_name(cluster)
        a, b = cluster.get_mount_paths()
        contents = {name: os.urandom(4 * MIB) for name in ("first", "second")}
        (a / "first").write_bytes(contents["first"])

        # The name moves to a second host, which has its own page cache. In the control, the first
        # has stopped.
        old_pid = cluster.get_pid("block-0")
        if IS_CONTROL:
            cluster.kill("block-0", signal_number=signal.SIGTERM)
        try:
            hosts_path.write_text("127.0.0.3 array-host\n")
            with edit_config(cluster) as config:
                for lun in config["block_servers"][0]["luns"]:
                    lun["path"] = devices[lun["id"]]
            cluster.start_process("block-0")
            (a / "second").write_bytes(contents["second"])
            # mount-0 keeps its connection to the first host, and mount-1 connects to the second.
            cluster.kill("mount-1", signal_number=signal.SIGTERM)
            cluster.start_process("mount-1")
            wait_until(lambda: os.path.ismount(b), "mount-1 was mounted", 20)
            failures = list_unreadable_files(b, contents)
            file_count, deadline = 0, time.monotonic() + 20
            while not failures and time.monotonic() < deadline:
                name, data = f"frame-{file_count}", os.urandom(100 * KIB)
                (a / name).write_bytes(data)
                failures = list_unreadable_files(b, {name: data})
                (a / name).unlink()
                file_count += 1
            # Each of the three starts opens each LUN once. Two hosts supersede each other
            # continuously.
            reopening_count = cluster.read_log("block-0").count(" is open") - 3 * len(devices)
            print(
                f"{file_count} files closed on A and read on B; failures: {failures}; "
                f"LUN reopenings: {reopening_count}"
            )
            assert_correct(not failures)
            assert_correct(reopening_count <= len(devices))
        finally:
            if not IS_CONTROL:
                os.kill(old_pid, signal.SIGKILL)


if __name__ == "__main__":
    run_and_exit(run_case)
