"""Detects leaked space, inodes, leases, memory, threads and descriptors."""

import contextlib
import math
import os
import re
import statistics
import threading
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable
from pathlib import Path

from event_counts import read_event_count
from feature_load import remove_entries
from harness import TIMEOUT_SECONDS, wait_until

SAMPLE_INTERVAL_SECONDS = 2.0
# Of the samples of a quarter. The median of a rarer role would be that of its transitions.
MIN_ROLE_SHARE = 0.1
# The growth of a median that is not a leak: an absolute amount plus a fraction. Threads and
# connections start on demand, and the allocator retains free memory for some seconds.
GROWTH_TOLERANCES = {"memory_kib": (4096, 0.1), "thread_count": (4, 0), "descriptor_count": (4, 0)}
# Of one mount to one block server: five for writes and five for other requests (ServerConnections).
# Six of them are opened on demand, at any time of a run.
MAX_ARRAY_CONNECTION_COUNT = 10
# The fraction applies to at most this much of a mount's memory, so that larger caches allow no
# larger leak.
MAX_MOUNT_BASE_KIB = 48 * 1024
# The state in /proc/net/tcp. A socket in another state, such as CLOSE_WAIT, is a plain descriptor.
TCP_ESTABLISHED = "01"
# The two ends of the pipe that libevent creates for the HTTP server.
PERMANENT_PIPE_DESCRIPTOR_COUNT = 2
# The fields of `status` that count deleted data.
RETENTION_KEYS = ("trash_entry_count", "trash_bytes", "snapshot_count", "snapshot_bytes")


def list_descriptor_targets(pid: int) -> list[str]:
    targets = []
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            targets.append(os.readlink(path))
    return targets


def read_resource_usage(pid, has_pipe_pool=False):
    """The size of a pool of pipes follows the load, so wait_for_closed_pipes() checks it."""
    targets = list_descriptor_targets(pid)
    pooled_count = count_pipe_descriptors(targets) if has_pipe_pool else 0
    status = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").open())
    return {"memory_kib": sum(int(status[key].split()[0]) for key in ("RssAnon", "VmSwap")),
            "thread_count": int(status["Threads"]),
            "descriptor_count": len(targets) - pooled_count}


def count_pipe_descriptors(targets: Iterable[str]) -> int:
    return sum(target.startswith("pipe:") for target in targets)


def wait_for_closed_pipes(pid: int, timeout: float = TIMEOUT_SECONDS) -> None:
    """An idle block server closes every pipe of its PipePool."""
    wait_until(lambda: (count_pipe_descriptors(list_descriptor_targets(pid))
                        <= PERMANENT_PIPE_DESCRIPTOR_COUNT),
               f"pid={pid} had no pooled pipe", timeout)


def list_port_pairs(pid: int) -> list[tuple[int, ...]]:
    """Returns the local and the remote port of each established IPv4 connection of `pid`."""
    try:
        targets = set(list_descriptor_targets(pid))
        rows = [line.split() for line in Path(f"/proc/{pid}/net/tcp").read_text().splitlines()[1:]]
    except (FileNotFoundError, ProcessLookupError):
        return []
    # The table can repeat a row while other sockets open.
    ports_by_inode = {row[9]: tuple(int(address.split(":")[1], 16) for address in row[1:3])
                      for row in rows if row[3] == TCP_ESTABLISHED}
    return [ports for inode, ports in ports_by_inode.items() if f"socket:[{inode}]" in targets]


def list_remote_ports(pid: int) -> list[int]:
    return [remote_port for _, remote_port in list_port_pairs(pid)]


def count_array_connections(cluster, server_names_by_port: dict[int, str]) -> Counter:
    """Returns the number of connections by (mount name, block server name)."""
    counts = Counter()
    for name in cluster.get_names("mount-"):
        with contextlib.suppress(FileNotFoundError, ValueError):  # The mount is restarting.
            counts.update((name, server_names_by_port[port])
                          for port in list_remote_ports(cluster.get_pid(name))
                          if port in server_names_by_port)
    return counts


def assert_connections_have_channels(cluster, mount_name: str, server_ports: Collection[int],
                                     timeout: float = TIMEOUT_SECONDS) -> None:
    """Each channel of a mount has at most one connection. A probe adds one for a moment."""
    def has_enough_channels() -> bool:
        ports = list_remote_ports(cluster.get_pid(mount_name))
        connection_count = sum(port in server_ports for port in ports)
        channel_count = read_event_count(cluster, "client.array_channel_created", mount_name)
        print(f"{mount_name}: {connection_count=} {channel_count=}")
        return connection_count <= channel_count

    wait_until(has_enough_channels, f"each connection of {mount_name} had a channel", timeout)


def read_role(cluster, name):
    """A leader has a connection from every member, and a follower has few."""
    changes = re.findall(r"\] (leading|lost the leadership)", cluster.read_log(name))
    return "leader" if changes[-1:] == ["leading"] else "other"


def list_common_roles(samples):
    counts = Counter(role for role, _ in samples)
    return {role for role, count in counts.items() if count >= MIN_ROLE_SHARE * len(samples)}


class ResourceMonitor:
    """Samples processes that must not exit. As a context manager, it does so periodically."""

    def __init__(self, pids_by_name, get_role=lambda name: "", count_connections=Counter,
                 listening_ports_by_name=None):
        """Only samples with the same `get_role(name)` are compared.

        `count_connections()` is as count_array_connections(). Those connections are checked against
        MAX_ARRAY_CONNECTION_COUNT, and are no part of the descriptor_count of either end.

        Nor are the established connections to a port in `listening_ports_by_name`. Their peers hold
        them open, so a leak of one shows in the peer's descriptor_count.
        """
        self._listening_ports_by_name = listening_ports_by_name or {}
        self._count_connections = count_connections
        self._connection_samples = []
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
        connection_counts = self._count_connections()
        self._connection_samples.append(connection_counts)
        for name, pid in self._pids_by_name.items():
            role = self._get_role(name)
            usage = read_resource_usage(pid, name.startswith("block-"))
            usage["descriptor_count"] -= sum(count for names, count in connection_counts.items()
                                             if name in names)
            if port := self._listening_ports_by_name.get(name):
                usage["descriptor_count"] -= sum(pair[0] == port for pair in list_port_pairs(pid))
            for resource, value in usage.items():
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
            max_base = MAX_MOUNT_BASE_KIB if name.startswith("mount-") else math.inf
            for role in sorted(roles):
                medians = [statistics.median_low(
                    [value for other_role, value in quarter if other_role == role] or [0])
                    for quarter in quarters]
                print(f"{name} {role} {resource}: medians={medians}",
                      f"maximum={max(value for _, value in samples)}")
                if medians[3] > medians[1] + min(medians[1], max_base) * fraction + amount:
                    leaks.append((name, resource))
        return leaks + self._list_connection_leaks()

    def _list_connection_leaks(self) -> list[tuple[str, str]]:
        """Uses the last quarter's median, because a probe can add a connection for a moment."""
        samples = self._connection_samples[len(self._connection_samples) * 3 // 4:]
        leaks = []
        for mount_name, server_name in sorted(set().union(*samples)):
            counts = [sample[mount_name, server_name] for sample in self._connection_samples]
            median = statistics.median_low(counts[-len(samples):])
            print(f"{mount_name} connections to {server_name}: first={counts[0]} {median=}",
                  f"maximum={max(counts)}")
            if median > MAX_ARRAY_CONNECTION_COUNT:
                leaks.append((mount_name, f"connections to {server_name}"))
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
