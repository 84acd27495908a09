"""A Cluster whose network paths and disks can fail."""

import contextlib
import dataclasses
import os
import signal
import time
from collections.abc import Iterable

import pytest

from harness import BUILD_DIRECTORY, Cluster, wait_until
from tcp_proxy import Proxy, ProxyGroup, ProxyLoop

KIB = 1 << 10
MIB = 1 << 20
# The default timers.
MEMBERSHIP_LEASE_SECONDS = 6
CACHE_LEASE_SECONDS = 1
OPERATION_TIMEOUT_SECONDS = 60
# Precedes the arenas of a LUN, and holds its label and the watermark.
RESERVED_AREA_SIZE = 2 * MIB


def get_mount_names(indexes):
    return [f"mount-{index}" for index in indexes]


def sleep_until(end_time):
    time.sleep(max(0, end_time - time.monotonic()))


def get_library_path(file_name: str) -> str:
    library_path = BUILD_DIRECTORY / file_name
    assert library_path.exists(), f"{library_path} is missing: run scripts/build.sh all"
    return str(library_path)


def get_redirect_environment(proxies: Iterable[Proxy]) -> dict[str, str]:
    """Keeps a replica behind `proxies`, although each block server announces its own address."""
    return {"LD_PRELOAD": get_library_path("libport_redirect.so")} | {
        f"ARENAFS_REDIRECT_PORT_{proxy.target_port}": proxy.address.partition(":")[2]
        for proxy in proxies}


@dataclasses.dataclass
class NetworkPaths:
    """The proxies between some mounts and the servers."""

    store: ProxyGroup
    array: ProxyGroup


class FaultCluster(Cluster):
    has_trash = False

    def __init__(self, directory):
        super().__init__(directory)
        self._proxy_loop = ProxyLoop()
        self._stall_directory = directory / "stalled-disks"

    def destroy(self):
        try:
            for flag_path in self._stall_directory.glob("*"):
                flag_path.unlink()
            super().destroy()
        finally:
            self._proxy_loop.close()

    def set_timers(self, **timers):
        """Restarts the cluster with durations such as brake_hold="3s"."""
        self.add_config_table("timers", **timers)

    def restart_mounts(self, mount_indexes, config_path=None):
        """Replaces the daemons without a fence, which empties their caches."""
        names = get_mount_names(mount_indexes)
        self.kill(*names, signal_number=signal.SIGTERM)
        for name in names:
            self.start_process(name, config_path)
        self.start()

    def insert_proxies(self, mount_indexes):
        """Restarts the mounts behind one new proxy for each server."""
        config = self.load_config()
        replacements = {}

        def create_proxies(servers):
            proxies = ProxyGroup(Proxy(self._proxy_loop, server["address"]) for server in servers)
            replacements.update({f'"{server["address"]}"': f'"{proxy.address}"'
                                 for server, proxy in zip(servers, proxies)})
            return proxies

        paths = NetworkPaths(store=create_proxies(config["metadata_servers"]),
                             array=create_proxies(config["block_servers"]))
        self.restart_mounts(mount_indexes, self.write_config_variant(
            f"proxies-{mount_indexes[0]}.toml", replacements))
        return paths

    def insert_store_proxies(self, name):
        """Restarts the block server `name` behind one new proxy for each replica."""
        addresses = [server["address"] for server in self.load_config()["metadata_servers"]]
        proxies = ProxyGroup(Proxy(self._proxy_loop, address) for address in addresses)
        config_path = self.write_config_variant(f"proxies-{name}.toml", {
            f'"{address}"': f'"{proxy.address}"' for address, proxy in zip(addresses, proxies)})
        self.kill(name, signal_number=signal.SIGTERM)
        self.start_process(name, config_path)
        self.start()
        return proxies

    def enable_disk_stalls(self, *names):
        """Restarts the servers with the library that stall_disks() requires."""
        self._stall_directory.mkdir(exist_ok=True)
        self.preload_library("libdisk_stall.so", names,
                             ARENAFS_STALL_DIRECTORY=str(self._stall_directory))

    def enable_disk_limits(self):
        """Restarts the block servers with the library that limit_disk() requires."""
        self.preload_library("libslow_disk.so", self.get_names("block-"),
                             ARENAFS_DISK_MODE="direct",
                             ARENAFS_DISK_RATE_DIRECTORY=str(self.directory))

    def limit_disk(self, name, bytes_per_second):
        """Zero removes the limit."""
        (self.directory / "rate").write_text(str(bytes_per_second))
        (self.directory / "rate").rename(self.directory / str(self.get_pid(name)))

    def start_rewriter(self, path):
        """Starts a program that writes 24 MiB to `path` until a call fails."""
        return self.start_child("python3", "-c", "import pathlib, sys\nwhile True: "
                                "pathlib.Path(sys.argv[1]).write_bytes(bytes(24 << 20))", path)

    def preload_library(self, file_name, names, config_path=None, **environment):
        """Restarts the servers `names` with a library of the build directory."""
        library_path = get_library_path(file_name)
        self.kill(*names, signal_number=signal.SIGTERM)
        for name in names:
            self.start_process(name, config_path, environment | {"LD_PRELOAD": library_path})
        self.start()

    @contextlib.contextmanager
    def stall_disks(self, *names, min_byte_count=0, is_call_required=True):
        """Blocks the servers' writes and syncs, and by default asserts that each attempted one.

        A positive `min_byte_count` exempts syncs and shorter writes.
        """
        for name in names:
            self._get_stall_path(name).write_text(f"{min_byte_count}\n")
        yield
        for name in names if is_call_required else []:
            self.wait_for_stalled_call(name)
        for name in names:
            self._get_stall_path(name).unlink()

    def wait_for_stalled_call(self, name):
        wait_until(lambda: "blocked" in self._get_stall_path(name).read_text(),
                   f"a disk call of {name} blocked")

    def _get_stall_path(self, name):
        return self._stall_directory / str(self.get_pid(name))

    @contextlib.contextmanager
    def pause_processes(self, *names):
        self.pause(*names)
        try:
            yield
        finally:
            self.resume(*names)

    def write_damaged_file(self, name):
        """Creates the file, and inverts its first byte on the LUN, which `info` locates."""
        path = self.get_mount_path(0) / os.fsdecode(name)
        data = os.urandom(5000)
        path.write_bytes(data)
        extent = self.run_json_command("info", path)["extents"][0]
        with open(self.get_lun_paths()[extent["lun_id"]], "r+b", 0) as lun:
            assert os.pread(lun.fileno(), len(data), extent["lun_offset"]) == data
            os.pwrite(lun.fileno(), bytes([data[0] ^ 0xff]), extent["lun_offset"])

    def get_server(self, name):
        status = self.get_status()
        return next(server for server in status["metadata_servers"] + status["block_servers"]
                    if server["name"] == name)

    def get_counter(self, counter_name):
        """Returns the sum of the counter over the reachable servers."""
        status = self.get_status()
        return sum(server.get("counters", {}).get(counter_name, 0)
                   for server in status["metadata_servers"] + status["block_servers"])

    def require_cached_directory_attributes(self):
        if "may cache attributes of directories" not in self.read_log("mount-0"):
            pytest.skip("the mount lacks root, or runs on Linux 6.12 to 6.17")

    def get_members(self):
        """Waits for a leader and returns the mounts by name."""
        members = wait_until(lambda: self.get_status().get("members"), "a leader was elected")
        return {member["name"]: member for member in members if member["name"].startswith("mount")}

    def get_fences(self):
        return [event for event in self.get_events() if event["kind"] == "fence"]

    def wait_for_confirmed_fences(self, names):
        def get_confirmed_names():
            return {event["member"] for event in self.get_fences() if event["confirmation_time"]}

        wait_until(lambda: set(names) <= get_confirmed_names(), f"{names} were fenced")

    def wait_until_writable(self, mount_index):
        """Waits until a mutation through the mount succeeds."""
        def try_mutation():
            with contextlib.suppress(OSError):
                os.utime(self.get_mount_path(mount_index))
                return True

        wait_until(try_mutation, f"mount-{mount_index} recovered")
