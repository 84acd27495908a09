"""A FaultHarness with faults of every role, further load, and processes that are never killed."""

import json
import os
import signal
import subprocess
import sys
from contextlib import contextmanager

import feature_load
import restore_load
from event_counts import read_event_count
from fault_harness import FaultHarness, get_farm_mount_count
from harness import ARENAFS, TIMEOUT_SECONDS, wait_until
from mount_takeovers import MountTakeovers
from tcp_proxy import BLACK_HOLE, FORWARD, HOLD, Direction

LONG_LIVED_REPLICA = "metadata-0"
# No fault stops it, because a standby would then fence it, which ends it. It takes over LUNs.
LONG_LIVED_BLOCK_SERVER = "block-0"
STALLED_BLOCK_SERVER = "block-1"
RESTARTED_SCRUBBER = "scrubber-1"
MAX_DELAY_MICROSECONDS = 8000
# The first three mounts run the feature checks, and must not be killed.
MIN_MOUNT_COUNT = 6
# Its daemon is replaced by takeovers, so it is not long-lived.
REPLACED_MOUNT = "mount-2"
# The smallest count that gives stripes of STRIPE_SIZE.
BLOCK_SERVER_COUNT = 8
STRIPE_SIZE = 2 * feature_load.MIB
SNAPSHOT_PERIOD = "5s"


class SoakHarness(FaultHarness):
    """Pauses a long-lived process where FaultHarness would kill it.

    Needs a FaultCluster with the trash, BLOCK_SERVER_COUNT and at least MIN_MOUNT_COUNT mounts.
    """

    def __init__(self, cluster, run, seed):
        assert len(cluster.get_mount_paths()) >= MIN_MOUNT_COUNT
        farm_mount_indexes = range(get_farm_mount_count(cluster))
        self.long_lived_names = [LONG_LIVED_REPLICA, LONG_LIVED_BLOCK_SERVER, "scrubber-0",
                                 *(f"mount-{index}" for index in farm_mount_indexes)]
        self.long_lived_names.remove(REPLACED_MOUNT)
        cluster.enable_disk_stalls(LONG_LIVED_REPLICA)
        self._stallable_pid = None
        self._network_paths = cluster.insert_proxies(farm_mount_indexes[1::2])
        cluster.run_command("scrub", "set", "--interval", 10)
        cluster.run_command("keygen", "--scrubber", RESTARTED_SCRUBBER)
        cluster.run_command("snapshot", "schedule", "/", "--every", SNAPSHOT_PERIOD, "--keep", 2)
        run.library_nodes = set(cluster.get_names("mount-")[1::2])
        super().__init__(cluster, run, seed, MAX_DELAY_MICROSECONDS)
        self._takeovers = MountTakeovers(cluster)
        self._start_scrubber()
        self._loads = {
            "features": self._start_feature_load("features", (0, 1)),
            "library": self._start_feature_load("library", (1, 2), ARENAFS, "run", "--"),
            "restores": self._start_restore_load("restores", (0, 2))}

    def get_server_names_by_port(self) -> dict[int, str]:
        """Returns the block server behind each port to which a mount connects."""
        servers = self._cluster.load_config()["block_servers"]
        return {int(address.rsplit(":", 1)[1]): server["name"]
                for server, proxy in zip(servers, self._network_paths.array)
                for address in (server["address"], proxy.address)}

    def _start_scrubber(self):
        self._cluster.start_process(RESTARTED_SCRUBBER)
        wait_until(lambda: self._cluster.is_running(RESTARTED_SCRUBBER), "the scrubber started")

    def _list_directories(self, name, mount_indexes):
        return [self._cluster.get_mount_path(index) / name for index in mount_indexes]

    def _start_feature_load(self, name, mount_indexes, *launcher):
        directories = self._list_directories(name, mount_indexes)
        quota_directory = directories[0] / feature_load.check_quota.__name__
        quota_directory.mkdir(parents=True)
        self._cluster.run_command("quota", "set", quota_directory,
                                  "--bytes", feature_load.QUOTA_BYTE_LIMIT,
                                  "--inodes", feature_load.QUOTA_INODE_LIMIT)
        return self._cluster.start_child(*launcher, sys.executable, feature_load.__file__,
                                         *directories, stdout=subprocess.PIPE)

    def _start_restore_load(self, name, mount_indexes):
        directories = self._list_directories(name, mount_indexes)
        self._trash_directory = directories[0] / restore_load.check_trash.__name__
        self._trash_directory.mkdir(parents=True)
        self._cluster.run_command("trash", "set", self._trash_directory, "--keep", "1h")
        return self._cluster.start_child(
            sys.executable, restore_load.__file__, self._cluster.config_path, *directories,
            stdout=subprocess.PIPE, env=os.environ | {restore_load.ARENAFS_VARIABLE: str(ARENAFS)})

    def list_fault_categories(self):
        mount_faults, store_faults, array_faults = super().list_fault_categories()
        return [[self.kill_scrubber, self.pause_scrubber, self.fence_scrubber],
                [*mount_faults, self.pause_many_mounts, self.partition_from_store,
                 self.partition_from_array, self.take_over_mounts],
                [*store_faults, self.transfer_leadership, self.stall_replica_disk],
                [*array_faults, self.terminate_block_server, self.stall_array_disk]]

    def run_round(self, faults, duration_seconds):
        pids = {name: self._cluster.get_pid(name) for name in self.long_lived_names}
        if (self.stall_array_disk in faults
                and self._cluster.get_pid(STALLED_BLOCK_SERVER) != self._stallable_pid):
            self._cluster.enable_disk_stalls(STALLED_BLOCK_SERVER)
            self._stallable_pid = self._cluster.get_pid(STALLED_BLOCK_SERVER)
        super().run_round(faults, duration_seconds)
        self.fault_counts.update(self._takeovers.wait_for_results(len(faults) > 1))
        for name, pid in pids.items():
            assert self._cluster.get_pid(name) == pid, f"{name} with pid={pid} has exited"

    def stop_and_check(self):
        for process in self._loads.values():
            process.terminate()
        feature_reports = {
            f"{load_name}/{name}": report for load_name, process in self._loads.items()
            for name, report in json.loads(process.communicate(timeout=TIMEOUT_SECONDS)[0]).items()}
        print(*feature_reports.items(), sep="\n")
        history_report = super().stop_and_check()
        for name, report in feature_reports.items():
            assert not report["violations"], "\n".join(report["violations"])
            assert report["passed_count"] > report["abandoned_count"], f"{name}: {report}"
            assert self.fault_counts or not report["abandoned_count"], f"{name}: {report}"
        self._assert_feature_use()
        self._cluster.run_command("snapshot", "schedule", "/", "--every", SNAPSHOT_PERIOD,
                                  "--keep", 0)
        self._cluster.run_command("trash", "set", self._trash_directory, "--inherit")
        self._cluster.run_command("trash", "purge", self._trash_directory)
        return history_report

    def _assert_feature_use(self):
        assert read_event_count(self._cluster, "preload.byte_read", "mount-1") > 0
        assert self._cluster.run_json_command("snapshot", "list", "/")["snapshots"]
        assert self.fault_counts["completed_takeover"] or not self.fault_counts
        wait_until(self._is_new_file_striped, "a file was striped")

    def _is_new_file_striped(self):
        """The stripes are longer until the LUNs have returned to their preferred servers."""
        path = self._cluster.get_mount_path(0) / "striped"
        path.write_bytes(bytes(BLOCK_SERVER_COUNT * STRIPE_SIZE))
        extents = self._cluster.run_json_command("info", path)["extents"]
        return (len(extents) >= BLOCK_SERVER_COUNT
                and len({extent["lun_id"] for extent in extents}) > 1)

    def _choose_block_server(self):
        return self._random.choice([name for name in self._cluster.get_names("block-")
                                    if name != LONG_LIVED_BLOCK_SERVER])

    def _list_erasable_replicas(self):
        return [name for name in self._list_replicas() if name != LONG_LIVED_REPLICA]

    @contextmanager
    def _kill_processes(self, *names):
        paused_names = set(names).intersection(self.long_lived_names)
        with (self._pause_processes(*paused_names),
              super()._kill_processes(*(set(names) - paused_names))):
            yield

    @contextmanager
    def kill_scrubber(self):
        self._cluster.kill(RESTARTED_SCRUBBER)
        yield
        self._start_scrubber()

    def pause_scrubber(self):
        return self._pause_processes(self._random.choice(self._cluster.get_names("scrubber-")))

    @contextmanager
    def fence_scrubber(self):
        self._cluster.run_command("fence", "scrubber-0")
        yield

    def pause_many_mounts(self):
        """Engages the mass-expiry delay."""
        count = self._random.randint(max(3, len(self._mounts) // 4), len(self._mounts))
        return self._pause_processes(*self._random.sample(self._mounts, count))

    @contextmanager
    def take_over_mounts(self):
        self._takeovers.start_takeover(REPLACED_MOUNT)
        self._takeovers.start_takeover(self._random.choice(self._mounts[self._farm_mount_count:]))
        yield

    @contextmanager
    def _interrupt_proxies(self, proxies):
        proxies.set_policy(
            self._random.choice([HOLD, BLACK_HOLE]),
            self._random.choice([Direction.REQUESTS, Direction.REPLIES, Direction.BOTH]))
        yield
        proxies.set_policy(FORWARD)

    def partition_from_store(self):
        return self._interrupt_proxies(self._network_paths.store)

    def partition_from_array(self):
        return self._interrupt_proxies(self._network_paths.array)

    @contextmanager
    def transfer_leadership(self):
        self._cluster.run_command("transfer-leadership", LONG_LIVED_REPLICA)
        yield

    def stall_replica_disk(self):
        return self._cluster.stall_disks(LONG_LIVED_REPLICA, is_call_required=False)

    @contextmanager
    def terminate_block_server(self):
        self._cluster.kill(self._choose_block_server(), signal_number=signal.SIGTERM)
        yield

    def stall_array_disk(self):
        return self._cluster.stall_disks(STALLED_BLOCK_SERVER, is_call_required=False)
