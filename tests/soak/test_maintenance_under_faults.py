"""Interrupts replica changes, LUN moves and restores with random faults.

ARENAFS_HISTORY_SECONDS selects the length of a test, and ARENAFS_SEED the workload and the faults.
"""

import errno
import itertools
import os
import random
import shutil
import signal
import time
from contextlib import contextmanager

import pytest
from administration import choose_address, edit_config, make_replica_entry, pop_server
from farm_load import FarmLoad
from feature_load import MIB, assert_contents, fails_with
from fault_harness import FaultHarness
from harness import ARENAFS, TIMEOUT_SECONDS, wait_until
from history_run import HistoryRun
from leak_checks import assert_no_leaked_space

pytestmark = pytest.mark.long


def get_deadline():
    return time.monotonic() + float(os.environ.get("ARENAFS_HISTORY_SECONDS", 300))


def list_servers(cluster):
    return cluster.get_names("metadata-") + cluster.get_names("block-")


def start_command(cluster, *arguments):
    print(f"time_ns={time.monotonic_ns()}", *arguments, flush=True)
    return cluster.start_child(ARENAFS, *arguments, "--config", cluster.config_path)


def repeat_until_success(cluster, *arguments):
    def try_command():
        exit_code = start_command(cluster, *arguments).wait(TIMEOUT_SECONDS)
        assert exit_code in (0, 1)
        return exit_code == 0

    wait_until(try_command, f"{arguments} succeeded")


class TopologyChanges:
    """Each change is the first fault of a round: it starts before the others and ends last."""

    def __init__(self, cluster, generator):
        self._cluster = cluster
        self._random = generator
        self._server_indexes = itertools.count(3)
        # A replica that is being removed restarts with the last file that lists it.
        self._old_config_path = None

    @contextmanager
    def _edit_config(self):
        self._old_config_path = self._cluster.write_config_variant("old.toml", {})
        with edit_config(self._cluster) as config:
            yield config

    def _start_server(self, name):
        self._cluster.start_process(name)
        wait_until(lambda: " started" in self._cluster.read_log(name), f"{name} started")

    def _remove_server(self, name, signal_number=signal.SIGKILL):
        self._cluster.kill(name, signal_number=signal_number)
        (self._cluster.directory / "run" / f"{name}.pid").unlink()

    @contextmanager
    def _run_command(self, arguments, max_delay_seconds, removed_names=()):
        process = start_command(self._cluster, *arguments)
        time.sleep(self._random.uniform(0, max_delay_seconds))
        yield
        print(f"exit_code={process.poll()} at the end of the faults")
        process.kill()
        for name in itertools.filterfalse(self._cluster.is_running, list_servers(self._cluster)):
            self._cluster.start_process(name,
                                        self._old_config_path if name in removed_names else None)
        repeat_until_success(self._cluster, *arguments)

    @contextmanager
    def change_replicas(self):
        """Replaces one replica, or changes their number between 3 and 5."""
        names = self._cluster.get_names("metadata-")
        subcommand, removed_count, added_count = self._random.choice(
            [("replace", 1, 1), ("add", 0, 2) if len(names) == 3 else ("remove", 2, 0)])
        removed_names = self._random.sample(names, removed_count)
        entries = [make_replica_entry(self._cluster, next(self._server_indexes))
                   for _ in range(added_count)]
        added_names = [entry["name"] for entry in entries]
        with self._edit_config() as config:
            for name in removed_names:
                pop_server(config["metadata_servers"], name)
            config["metadata_servers"] += entries
        for name in added_names:
            self._start_server(name)
        with self._run_command(("replica", subcommand, *removed_names, *added_names),
                               max_delay_seconds=0.15, removed_names=removed_names):
            yield
        for name in removed_names:
            self._remove_server(name)
            shutil.rmtree(self._cluster.directory / name, ignore_errors=True)

    @contextmanager
    def move_luns(self):
        """Moves the LUNs of a killed or terminated block server to a new one."""
        index = next(self._server_indexes)
        with self._edit_config() as config:
            server = self._random.choice(config["block_servers"])
            old_name = server["name"]
            server.update(name=f"block-{index}", address=choose_address(self._cluster, 10 + index))
        self._remove_server(old_name, self._random.choice([signal.SIGKILL, signal.SIGTERM]))
        self._start_server(server["name"])
        lun_ids = [lun["id"] for lun in server["luns"]]
        with self._run_command(("lun", "move", *lun_ids, "--attest-off", old_name),
                               max_delay_seconds=self._random.choice([0.1, 3])):
            yield


@pytest.mark.parametrize("change_name", ["change_replicas", "move_luns"])
def test_topology_changes_under_faults(soak_cluster, scratch_directory, seed, change_name):
    change = getattr(TopologyChanges(soak_cluster, random.Random(seed)), change_name)
    deadline = get_deadline()
    with HistoryRun(scratch_directory / "history") as run:
        harness = FaultHarness(soak_cluster, run, seed)
        rounds = harness.generate_rounds()
        while time.monotonic() < deadline:
            faults, duration_seconds = next(rounds)
            harness.run_round([change, *faults], duration_seconds)
        harness.stop_and_check()
    soak_cluster.run_command("scrub", "run", "--wait")
    assert_no_leaked_space(soak_cluster)


def run_with_crash(cluster, generator, arguments, max_delay_seconds):
    """Kills the command and restarts a running server at a random time, then repeats it."""
    process = start_command(cluster, *arguments)
    time.sleep(generator.uniform(0, max_delay_seconds))
    name = generator.choice(list(filter(cluster.is_running, list_servers(cluster))))
    cluster.kill(name)
    process.kill()
    print(f"killed {name}; exit_code={process.wait()}")
    cluster.start_process(name)
    repeat_until_success(cluster, *arguments)


def write_random_files(directory, generator):
    """Returns the contents by name."""
    directory.mkdir()
    files = {str(index): generator.randbytes(generator.randint(1, 2 * MIB)) for index in range(16)}
    for name, data in files.items():
        (directory / name).write_bytes(data)
    return files


def test_restores_under_faults(soak_cluster, scratch_directory, seed):
    """Each store epoch has a backup, a checked history under faults, and the loss of the store."""
    cluster = soak_cluster
    generator = random.Random(seed)
    root = cluster.get_mount_path(0)
    deadline = get_deadline()
    while (store_epoch := cluster.get_store_epoch()) == 0 or time.monotonic() < deadline:
        kept_files = write_random_files(root / "kept", generator)
        deleted_files = write_random_files(root / "deleted", generator)
        backup_path = cluster.create_backup()
        shutil.rmtree(root / "deleted")
        with HistoryRun(scratch_directory / f"history-{store_epoch}") as run:
            harness = FaultHarness(cluster, run, seed + store_epoch)
            for fault_round in itertools.islice(harness.generate_rounds(), 3):
                harness.run_round(*fault_round)
            harness.stop_and_check()

        load = FarmLoad(cluster)
        # This mount wakes in the next store epoch, with its queued writes and its caches.
        with cluster.pause_processes(generator.choice(cluster.get_names("mount-"))):
            cluster.destroy_store()
            run_with_crash(cluster, generator,
                           ("backup", "restore", backup_path, "--force",
                            "--name", generator.choice(cluster.get_names("metadata-"))),
                           max_delay_seconds=generator.choice([0.1, 7]))
            load.bench.process.terminate()
            cluster.start_store()
            run_with_crash(cluster, generator, ("backup", "adopt", "--all"), max_delay_seconds=0.1)
        assert load.bench.wait_for_report(check=False)["wrong_byte_count"] == 0
        cluster.adopt_and_start()

        for mount_path in cluster.get_mount_paths():
            assert sorted(os.listdir(mount_path)) == ["deleted", "kept"]
            for name, data in kept_files.items():
                assert_contents(mount_path / "kept" / name, data)
            unreadable_count = sum(
                fails_with(errno.EIO, assert_contents, mount_path / "deleted" / name, data)
                for name, data in deleted_files.items())
            print(f"{mount_path}: unreadable_count={unreadable_count}")
        assert_no_leaked_space(cluster)
