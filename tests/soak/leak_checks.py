"""Detects leaked space, inodes, leases, memory, threads and descriptors."""

import os
import re
import statistics
import threading
from collections import Counter, defaultdict
from pathlib import Path

from feature_load import remove_entries
from harness import TIMEOUT_SECONDS, wait_until

SAMPLE_INTERVAL_SECONDS = 2.0
# Of the samples of a quarter. The median of a rarer role would be that of its transitions.
MIN_ROLE_SHARE = 0.1
# The growth of a median that is not a leak: an absolute amount plus a fraction. Threads and
# connections start on demand, and the allocator retains free memory for some seconds.
GROWTH_TOLERANCES = {"memory_kib": (4096, 0.1), "thread_count": (4, 0), "descriptor_count": (4, 0)}
# The fields of `status` that count deleted data.
RETENTION_KEYS = ("trash_entry_count", "trash_bytes", "snapshot_count", "snapshot_bytes")


def read_resource_usage(pid):
    status = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").open())
    return {"memory_kib": sum(int(status[key].split()[0]) for key in ("RssAnon", "VmSwap")),
            "thread_count": int(status["Threads"]),
            "descriptor_count": len(os.listdir(f"/proc/{pid}/fd"))}


def read_role(cluster, name):
    """A leader has a connection from every member, and a follower has few."""
    changes = re.findall(r"\] (leading|lost the leadership)", cluster.read_log(name))
    return "leader" if changes[-1:] == ["leading"] else "other"


def list_common_roles(samples):
    counts = Counter(role for role, _ in samples)
    return {role for role, count in counts.items() if count >= MIN_ROLE_SHARE * len(samples)}


class ResourceMonitor:
    """Samples processes that must not exit. As a context manager, it does so periodically."""

    def __init__(self, pids_by_name, get_role=lambda name: ""):
        """Only samples with the same `get_role(name)` are compared."""
        self._pids_by_name = pids_by_name
        self._get_role = get_role
        self._samples = defaultdict(list)
        self._is_stopped = threading.Event()
        self._thread = threading.Thread(target=self._sample_periodically)

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, exception_type, *_):
        self._is_stopped.set()
        self._thread.join()
        if exception_type is None:
            self.take_sample()  # Raises if a process has exited.

    def _sample_periodically(self):
        while not self._is_stopped.wait(SAMPLE_INTERVAL_SECONDS):
            self.take_sample()

    def take_sample(self):
        for name, pid in self._pids_by_name.items():
            role = self._get_role(name)
            for resource, value in read_resource_usage(pid).items():
                self._samples[name, resource].append((role, value))

    def list_leaks(self):
        """Returns each (name, resource) that grew from the second quarter of the run to the last.

        The caches fill during the first quarter. Prints the median of every quarter.
        """
        leaks = []
        for (name, resource), samples in self._samples.items():
            quarters = [samples[len(samples) * index // 4:len(samples) * (index + 1) // 4]
                        for index in range(4)]
            roles = list_common_roles(quarters[1]) & list_common_roles(quarters[3])
            assert roles, f"{name} had no role in both quarters"
            amount, fraction = GROWTH_TOLERANCES[resource]
            for role in sorted(roles):
                medians = [statistics.median_low(
                    [value for other_role, value in quarter if other_role == role] or [0])
                    for quarter in quarters]
                print(f"{name} {role} {resource}: medians={medians}",
                      f"maximum={max(value for _, value in samples)}")
                if medians[3] > medians[1] * (1 + fraction) + amount:
                    leaks.append((name, resource))
        return leaks


def get_volume_usage(cluster):
    status = wait_until(lambda: (status := cluster.get_status())["leader"] and status,
                        "a leader was elected")
    return {"used_bytes": status["capacity_bytes"] - status["free_bytes"],
            **{key: status[key] for key in ("inode_count", *RETENTION_KEYS)},
            **{key: sum(member[key] for member in status["members"])
               for key in ("write_lease_count", "locked_inode_count")}}


def delete_all_files(cluster):
    for snapshot in cluster.run_json_command("snapshot", "list")["snapshots"]:
        cluster.run_command("snapshot", "delete", snapshot["path"], snapshot["name"])
    remove_entries(cluster.get_mount_path(0))


def wait_for_empty_volume(cluster, timeout=TIMEOUT_SECONDS):
    """Waits until the root directory is the only inode, and no space, lease or lock is in use."""
    expected_usage = {"used_bytes": 0, "inode_count": 1, "write_lease_count": 0,
                      "locked_inode_count": 0, **dict.fromkeys(RETENTION_KEYS, 0)}
    try:
        wait_until(lambda: get_volume_usage(cluster) == expected_usage, "the volume was empty",
                   timeout)
    finally:
        print(get_volume_usage(cluster))


def assert_no_leaked_space(cluster):
    """Deletes every file and snapshot, and asserts that the volume becomes empty and that fsck is
    clean. The trash must expire by itself.
    """
    delete_all_files(cluster)
    wait_for_empty_volume(cluster)
    cluster.run_command("fsck")
