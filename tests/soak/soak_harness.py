"""A FaultHarness with faults of every role, further load, and processes that are never killed."""

import json
import signal
import subprocess
import sys
from contextlib import contextmanager

import feature_load
from fault_harness import FaultHarness, get_farm_mount_count
from harness import TIMEOUT_SECONDS, wait_until
from tcp_proxy import BLACK_HOLE, FORWARD, HOLD, Direction

LONG_LIVED_REPLICA = "metadata-0"
LONG_LIVED_BLOCK_SERVER = "block-0"
RESTARTED_SCRUBBER = "scrubber-1"
MAX_DELAY_MICROSECONDS = 8000


class SoakHarness(FaultHarness):
    """Pauses a long-lived process where FaultHarness would kill it. Needs a FaultCluster."""

    def __init__(self, cluster, run, seed):
        farm_mount_indexes = range(get_farm_mount_count(cluster))
        self.long_lived_names = [LONG_LIVED_REPLICA, LONG_LIVED_BLOCK_SERVER, "scrubber-0",
                                 *(f"mount-{index}" for index in farm_mount_indexes)]
        cluster.enable_disk_stalls(LONG_LIVED_REPLICA, LONG_LIVED_BLOCK_SERVER)
        self._network_paths = cluster.insert_proxies(farm_mount_indexes[1::2])
        cluster.run_command("scrub", "set", "--interval", 10)
        cluster.run_command("keygen", "--scrubber", RESTARTED_SCRUBBER)
        super().__init__(cluster, run, seed, MAX_DELAY_MICROSECONDS)
        self._start_scrubber()
        self._feature_load = self._start_feature_load()

    def _start_scrubber(self):
        self._cluster.start_process(RESTARTED_SCRUBBER)
        wait_until(lambda: self._cluster.is_running(RESTARTED_SCRUBBER), "the scrubber started")

    def _start_feature_load(self):
        directories = [self._cluster.get_mount_path(index) / "features" for index in range(2)]
        quota_directory = directories[0] / feature_load.check_quota.__name__
        quota_directory.mkdir(parents=True)
        self._cluster.run_command("quota", "set", quota_directory,
                                  "--bytes", feature_load.QUOTA_BYTE_LIMIT,
                                  "--inodes", feature_load.QUOTA_INODE_LIMIT)
        return self._cluster.start_child(sys.executable, feature_load.__file__, *directories,
                                         stdout=subprocess.PIPE)

    def list_fault_categories(self):
        mount_faults, store_faults, array_faults = super().list_fault_categories()
        return [[self.kill_scrubber, self.pause_scrubber, self.fence_scrubber],
                [*mount_faults, self.pause_many_mounts, self.partition_from_store,
                 self.partition_from_array],
                [*store_faults, self.transfer_leadership, self.stall_replica_disk],
                [*array_faults, self.terminate_block_server, self.stall_array_disk]]

    def run_round(self, faults, duration_seconds):
        pids = {name: self._cluster.get_pid(name) for name in self.long_lived_names}
        super().run_round(faults, duration_seconds)
        for name, pid in pids.items():
            assert self._cluster.get_pid(name) == pid, f"{name} with pid={pid} has exited"

    def stop_and_check(self):
        self._feature_load.terminate()
        feature_reports = json.loads(self._feature_load.communicate(timeout=TIMEOUT_SECONDS)[0])
        print(feature_reports)
        history_report = super().stop_and_check()
        for name, report in feature_reports.items():
            assert not report["violations"], "\n".join(report["violations"])
            assert report["passed_count"] > 0, f"{name} never completed"
        return history_report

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
        self._cluster.kill("block-1", signal_number=signal.SIGTERM)
        yield

    def stall_array_disk(self):
        return self._cluster.stall_disks(LONG_LIVED_BLOCK_SERVER, is_call_required=False)
