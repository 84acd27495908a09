"""A block server stops serving although its host name has not moved, or a move and a return of the
name under load damage closed files (P1, P3).
"""

import os
import signal
import time

from administration import edit_config
from case_calls import list_unreadable_files
from case_faults import attach_loop_devices, enter_mount_namespace, restart_with_host_name
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from fault_cluster import KIB

MOVE_MESSAGE = "has moved from"
# Exceeds the three lookups that detect a move.
OBSERVATION_SECONDS = 3.5


def write_and_verify_until(cluster, condition):
    """Writes files on mount-0 and reads them on mount-1. Returns the failures."""
    a, b = cluster.get_mount_paths()
    contents, deadline = {}, time.monotonic() + 30
    while not condition():
        if time.monotonic() > deadline:
            return ["the LUNs did not open on the host that has the name"]
        for name in ("first", "second"):
            contents[name] = os.urandom(100 * KIB)
            (a / name).write_bytes(contents[name])
            if failures := list_unreadable_files(b, contents):
                return failures
        time.sleep(0.02)
    return list_unreadable_files(b, contents)


def run_case():
    enter_mount_namespace()
    with start_cluster(mounts=2, block_servers=1, size="64M") as cluster, attach_loop_devices(
        cluster.get_lun_paths()
    ) as devices:
        def count_messages(message):
            return cluster.read_log("block-0").count(message)

        hosts_path = restart_with_host_name(cluster)

        # A failed lookup, the address of a local interface, and Debian's address for its own name.
        for text in ("", "127.0.0.1 array-host\n", "127.0.1.1 array-host\n"):
            hosts_path.write_text(text)
            time.sleep(OBSERVATION_SECONDS)
        if IS_CONTROL or count_messages(MOVE_MESSAGE):
            print(f"detected moves: {count_messages(MOVE_MESSAGE)}, expected 0")
            assert_correct(count_messages(MOVE_MESSAGE) == 0)
            return

        first_pid, first_config = cluster.get_pid("block-0"), cluster.config_path.read_text()
        try:
            hosts_path.write_text("127.0.0.3 array-host\n")
            with edit_config(cluster) as config:
                for lun in config["block_servers"][0]["luns"]:
                    lun["path"] = devices[lun["id"]]
            cluster.start_process("block-0")
            failures = write_and_verify_until(
                cluster, lambda: count_messages(" is open") >= 3 * len(devices))
            cluster.config_path.write_text(first_config)
            hosts_path.write_text("127.0.0.2 array-host\n")
            failures = failures or write_and_verify_until(
                cluster, lambda: count_messages(" is open") >= 4 * len(devices))
            # The second host is waiting for the name, and must still handle the signal.
            cluster.kill("block-0", signal_number=signal.SIGTERM)
            cluster.run_command("wait-healthy")
            print(f"failures: {failures}; detected moves: {count_messages(MOVE_MESSAGE)}")
            assert_correct(not failures)
            assert_correct(count_messages(MOVE_MESSAGE) == 2)
        finally:
            os.kill(first_pid, signal.SIGKILL)


if __name__ == "__main__":
    run_and_exit(run_case)
