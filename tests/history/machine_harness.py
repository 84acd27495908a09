"""A FaultHarness that adds the data history, failovers, takeovers and faults of programs.

It allows errors only on a mount that was the target of a fault, or while every replica was one.
"""

import signal
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path
from typing import Any

from data_checker import Disruption
from data_run import DataRun
from event_counts import read_event_count
from fault_cluster import FaultCluster, get_mount_names
from fault_harness import MAX_VERIFIER_COUNT, Fault, FaultHarness
from harness import Argument, wait_until
from history_run import HistoryRun
from mount_takeovers import MountTakeovers
from tcp_proxy import BLACK_HOLE, FORWARD, HOLD, Proxy

PROXIED_BLOCK_SERVER = "block-0"
# One thread runs all proxies, and more mounts would delay the block server's heartbeats.
MAX_PROXIED_MOUNT_COUNT = 4


class ProxiedCluster(FaultCluster):
    """Keeps proxies between one block server and the store and some mounts, across restarts."""

    has_trash = True

    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self._config_paths: dict[str, Path] = {}

    def insert_block_server_proxies(self) -> None:
        self.proxies = self.insert_store_proxies(PROXIED_BLOCK_SERVER)
        address = self.get_address(PROXIED_BLOCK_SERVER)
        self.proxies.append(Proxy(self._proxy_loop, address))
        mount_config_path = self.write_config_variant(
            "proxies-mounts.toml", {f'"{address}"': f'"{self.proxies[-1].address}"'})
        indexes = range(min(len(self.get_mount_paths()), MAX_PROXIED_MOUNT_COUNT))
        self.restart_mounts(indexes, mount_config_path)
        self._config_paths = dict.fromkeys(get_mount_names(indexes), mount_config_path) | {
            PROXIED_BLOCK_SERVER: self.directory / f"proxies-{PROXIED_BLOCK_SERVER}.toml"}

    def start(self, **flags: Argument) -> None:
        for name, config_path in self._config_paths.items():
            if not self.is_running(name):
                self.start_process(name, config_path)
        super().start(**flags)

    def list_lun_owners(self) -> list[str]:
        luns = wait_until(lambda: self.get_status().get("luns"), "a leader was elected")
        return sorted({lun["server"] for lun in luns})


class MachineHarness(FaultHarness):
    _cluster: ProxiedCluster

    def __init__(self, cluster: ProxiedCluster, run: HistoryRun, data_run: DataRun,
                 seed: int) -> None:
        run.library_nodes = set(cluster.get_names("mount-")[1::2])
        super().__init__(cluster, run, seed, max_delay_microseconds=8000)
        self._data_run = data_run
        # Of the current round.
        self._disrupted_nodes: set[str | None] = set()
        self._takeovers = MountTakeovers(cluster)

    def list_node_faults(self) -> list[Fault]:
        return [self.kill_mount, self.kill_node, self.pause_mount, self.pause_programs_and_mount,
                self.fence_mount]

    def list_harmless_faults(self) -> list[Fault]:
        """None of them may cause an error anywhere."""
        return [self.kill_owner, self.pause_owner, self.cut_off_owner, self.kill_owner_and_leader,
                self.pause_owner_and_leader, self.kill_leader, self.pause_leader,
                self.take_over_mounts, self.kill_programs, self.pause_programs]

    def list_fault_categories(self) -> list[list[Fault]]:
        _, store_faults, array_faults = super().list_fault_categories()
        return [[self.kill_programs, self.pause_programs],
                [*self.list_node_faults(), self.take_over_mounts], store_faults,
                [*array_faults, self.cut_off_block_server]]

    def run_round(self, faults: list[Fault], duration_seconds: float) -> None:
        start_time = time.monotonic()
        super().run_round(faults, duration_seconds)
        self.fault_counts.update(self._takeovers.wait_for_results(len(faults) > 1))
        for index, name in enumerate(self._mounts):
            if self._disrupted_nodes & {name, None}:
                self._cluster.wait_until_writable(index)
        self._data_run.disruptions += [Disruption(node, start_time, time.monotonic())
                                       for node in self._disrupted_nodes]
        self._disrupted_nodes.clear()
        self._cluster.run_command("wait-healthy")

    def stop_and_check(self) -> Any:
        self._data_run.stop_programs()
        report = super().stop_and_check()
        self._data_run.check_history(
            self._random.sample(self._mounts, min(len(self._mounts), MAX_VERIFIER_COUNT)))
        byte_count = sum(read_event_count(self._cluster, "preload.byte_read", name)
                         for name in self._mounts)
        print(f"preload.byte_read={byte_count}")
        assert byte_count > 0, "the library has served no read"
        nodes = {disruption.node for disruption in self._data_run.disruptions}
        if None not in nodes:
            assert set(self.farm_report["errors_by_mount"]) <= {
                str(self._test_directories[node].parent) for node in nodes
            }, self.farm_report["error_messages"]
        assert nodes or report["unknown_outcome_count"] == 0, report["results"]
        return report

    def _note_targets(self, names: tuple[str, ...]) -> None:
        self._disrupted_nodes |= set(names).intersection(self._mounts)
        if set(names).issuperset(self._list_replicas()):
            self._disrupted_nodes.add(None)

    def _kill_processes(self, *names: str) -> AbstractContextManager[None]:
        self._note_targets(names)
        return super()._kill_processes(*names)

    def _pause_processes(self, *names: str) -> AbstractContextManager[None]:
        self._note_targets(names)
        return super()._pause_processes(*names)

    def _fence_member(self, name: str) -> None:
        self._note_targets((name,))
        super()._fence_member(name)

    @contextmanager
    def _pause_programs(self, name: str) -> Iterator[None]:
        programs = list(self._data_run.programs[name].values())
        for program in programs:
            program.send_signal(signal.SIGSTOP)
        yield
        for program in programs:
            program.send_signal(signal.SIGCONT)

    def _restart_programs(self, name: str) -> None:
        for has_library, program in self._data_run.programs[name].items():
            assert program.poll() is None, f"a program on {name} has exited"
            program.kill()
            self._data_run.start_program(name, has_library)

    def _sample_mounts(self) -> list[str]:
        return self._random.sample(self._mounts, max(2, len(self._mounts) // 10))

    @contextmanager
    def kill_programs(self) -> Iterator[None]:
        for name in self._sample_mounts():
            self._restart_programs(name)
        yield

    def pause_programs(self) -> AbstractContextManager[None]:
        return self._pause_programs(self._random.choice(self._mounts))

    @contextmanager
    def pause_programs_and_mount(self) -> Iterator[None]:
        name = self._random.choice(self._mounts)
        with self._pause_programs(name), self._pause_member(name):
            yield

    @contextmanager
    def kill_node(self) -> Iterator[None]:
        name = self._random.choice(self._mounts[self._farm_mount_count:])
        with self._kill_processes(name):
            self._restart_programs(name)
            yield

    @contextmanager
    def take_over_mounts(self) -> Iterator[None]:
        """The commands run during the round's other faults."""
        for name in self._sample_mounts():
            self._takeovers.start_takeover(name)
        yield

    @contextmanager
    def cut_off_block_server(self) -> Iterator[None]:
        self._cluster.proxies.set_policy(self._random.choice([HOLD, BLACK_HOLE]))
        yield
        self._cluster.proxies.set_policy(FORWARD)

    @contextmanager
    def _await_failover(self, name: str, fault: AbstractContextManager[None]) -> Iterator[None]:
        """Keeps `fault` until the load has continued without the block server `name`."""
        wait_until(lambda: name in self._cluster.list_lun_owners(), f"{name} owned a LUN")
        with fault:
            wait_until(lambda: name not in self._cluster.list_lun_owners(), "the LUNs moved")
            yield
            self.wait_for_progress()

    def _choose_owner(self) -> str:
        return self._random.choice(self._cluster.list_lun_owners())

    def cut_off_owner(self) -> AbstractContextManager[None]:
        return self._await_failover(PROXIED_BLOCK_SERVER, self.cut_off_block_server())

    def kill_owner(self) -> AbstractContextManager[None]:
        return self._await_failover(name := self._choose_owner(), self._kill_processes(name))

    def pause_owner(self) -> AbstractContextManager[None]:
        return self._await_failover(name := self._choose_owner(), self._pause_processes(name))

    def kill_owner_and_leader(self) -> AbstractContextManager[None]:
        return self._await_failover(name := self._choose_owner(),
                                    self._kill_processes(name, self._cluster.get_leader()))

    def pause_owner_and_leader(self) -> AbstractContextManager[None]:
        return self._await_failover(name := self._choose_owner(),
                                    self._pause_processes(name, self._cluster.get_leader()))
