"""Starts and stops the file systems that compare.py and compare_programs.py measure."""

import argparse
import json
import os
import re
import shlex
import subprocess
import time
from abc import ABC, abstractmethod
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from contextlib import closing, contextmanager
from dataclasses import dataclass, field
from functools import partial
from http.client import HTTPConnection
from pathlib import Path
from tempfile import mkdtemp

BUILD_DIRECTORY = Path(os.environ.get(
    "ARENAFS_BUILD_DIRECTORY", Path(__file__).resolve().parent.parent / "build/release")).resolve()


class CommandError(Exception):
    """A command that the comparison depends on failed."""


def run_command(
    arguments: Sequence[str | Path], environment: Mapping[str, str] | None = None
) -> None:
    result = subprocess.run(
        arguments, env={**os.environ, **(environment or {})}, stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, errors="replace")
    if result.returncode != 0:
        command = shlex.join(map(str, arguments))
        raise CommandError(f"{command}: exit code {result.returncode}: {result.stdout[-2000:]}")


def scrape_metrics(address: str) -> Counter[str]:
    """Returns the value of each series, without the labels that identify the process."""
    with closing(HTTPConnection(address, timeout=10)) as connection:
        connection.request("GET", "/metrics")
        text = connection.getresponse().read().decode()
    lines = re.sub(r'\b(name|role|volume)="[^"]*",?', "", text).replace("{}", "").splitlines()
    samples = (line.rsplit(" ", 1) for line in lines if line.startswith("arenafs_"))
    return Counter({series: int(float(value)) for series, value in samples})


@dataclass(frozen=True)
class Layout:
    """The directories and dimensions of one cluster."""

    state_directory: Path
    data_directory: Path
    mount_count: int
    volume_size: str

    def get_mount_points(self) -> list[Path]:
        return [self.state_directory / "mnt" / str(index) for index in range(self.mount_count)]


@dataclass(frozen=True)
class System(ABC):
    name: str
    executable: Path
    environment: Mapping[str, str]

    @abstractmethod
    def start_cluster(self, layout: Layout) -> None:
        """Creates a new file system and returns when every mount works."""

    @abstractmethod
    def stop_cluster(self, layout: Layout) -> None:
        """Unmounts, and stops every process."""

    @abstractmethod
    def get_process_ids(self, layout: Layout) -> list[int]:
        """Returns the ids of the server and client processes."""

    def supports_workload(self, workload: str) -> bool:
        return True

    def read_mount_metrics(self, layout: Layout) -> Counter[str]:
        """Returns the sum over all mounts of each Prometheus series, if the system has any."""
        return Counter()

    def run_executable(self, *arguments: str | Path) -> None:
        run_command([self.executable, *arguments], self.environment)


@dataclass(frozen=True)
class Arenafs(System):
    # Further flags of `cluster up`.
    cluster_flags: Sequence[str] = ()

    def start_cluster(self, layout: Layout) -> None:
        self.run_executable(
            "cluster", "up", layout.state_directory, "--mounts", str(layout.mount_count),
            "--size", layout.volume_size, "--data-dir", layout.data_directory, *self.cluster_flags)

    def stop_cluster(self, layout: Layout) -> None:
        if (layout.state_directory / "arenafs.toml").exists():
            self.run_executable("cluster", "down", layout.state_directory)

    def get_process_ids(self, layout: Layout) -> list[int]:
        paths = layout.state_directory.glob("run/*.pid")
        return [int(path.read_text().split()[0]) for path in paths]

    def read_mount_metrics(self, layout: Layout) -> Counter[str]:
        status = subprocess.run(
            [self.executable, "status", "--json", "--config",
             layout.state_directory / "arenafs.toml"], capture_output=True).stdout
        sums: Counter[str] = Counter()
        for member in json.loads(status or "{}").get("members", []):
            if member["name"].startswith("mount-") and member.get("metrics_address"):
                sums += scrape_metrics(member["metrics_address"])
        return sums


class PreloadedArenafs(Arenafs):
    """While its cluster runs, each new process gets the library that is beside the executable."""

    def start_cluster(self, layout: Layout) -> None:
        library = self.executable.with_name("libarenafs_preload.so")
        if not library.exists():
            raise CommandError(f"{library} does not exist")
        super().start_cluster(layout)
        os.environ["LD_PRELOAD"] = str(library)

    def stop_cluster(self, layout: Layout) -> None:
        os.environ.pop("LD_PRELOAD", None)
        super().stop_cluster(layout)


class Peer(System):
    """Another file system, behind the launcher interface of docs/benchmark.md."""

    def start_cluster(self, layout: Layout) -> None:
        self.run_executable(
            "up", layout.state_directory, layout.data_directory, str(layout.mount_count))

    def stop_cluster(self, layout: Layout) -> None:
        self.run_executable("down", layout.state_directory)

    def get_process_ids(self, layout: Layout) -> list[int]:
        lines = (layout.state_directory / "pids").read_text().splitlines()
        return [int(line.split()[1]) for line in lines]


@dataclass(frozen=True)
class Relay(System):
    """The limit of the data path: one process of arenafs-relay per mount."""

    processes: list[subprocess.Popen[bytes]] = field(default_factory=list)

    def supports_workload(self, workload: str) -> bool:
        return workload.split()[0] == "stream"

    def start_cluster(self, layout: Layout) -> None:
        for mount_point in layout.get_mount_points():
            mount_point.mkdir(parents=True)
            process = subprocess.Popen([self.executable, layout.data_directory, mount_point])
            self.processes.append(process)
            while not mount_point.is_mount():
                if process.poll() is not None:
                    raise CommandError(f"{self.executable}: exit code {process.returncode}")
                time.sleep(0.01)

    def stop_cluster(self, layout: Layout) -> None:
        for mount_point in filter(Path.is_mount, layout.get_mount_points()):
            run_command(["fusermount3", "-uz", mount_point])
        while self.processes:
            process = self.processes.pop()
            process.kill()
            process.wait()

    def get_process_ids(self, layout: Layout) -> list[int]:
        return [process.pid for process in self.processes]


@contextmanager
def create_temporary_directory(parent: Path) -> Iterator[Path]:
    """Yields a new directory, and removes it without descending into a leftover mount."""
    directory = Path(mkdtemp(prefix="arenafs-compare.", dir=parent)).resolve()
    try:
        directory.chmod(0o755)  # Jobs run as other users.
        yield directory
    finally:
        run_command(["rm", "-rf", "--one-file-system", directory])


@contextmanager
def create_array(
    parent: Path, tmpfs_size: str | None, huge_pages: str = "always"
) -> Iterator[Path]:
    """Yields an empty directory in `parent`, which is a new tmpfs if `tmpfs_size` is set."""
    with create_temporary_directory(parent) as directory:
        if tmpfs_size is None:
            yield directory
            return
        options = f"huge={huge_pages},size={tmpfs_size}"
        run_command(["mount", "-t", "tmpfs", "-o", options, "array", directory])
        try:
            yield directory
        finally:
            run_command(["umount", "--lazy", directory])


@contextmanager
def run_cluster(system: System, layout: Layout) -> Iterator[None]:
    try:
        system.start_cluster(layout)
        yield
    finally:
        system.stop_cluster(layout)


def parse_system(system_type: type[System], text: str) -> System:
    words = shlex.split(text)
    if len(words) < 2 or not all("=" in word for word in words[1:-1]):
        raise argparse.ArgumentTypeError(
            f"expected 'NAME [VARIABLE=VALUE...] EXECUTABLE', got {text!r}")
    if not os.access(words[-1], os.X_OK):
        raise argparse.ArgumentTypeError(f"{words[-1]} is not executable")
    environment = dict(word.split("=", 1) for word in words[1:-1])
    return system_type(words[0], Path(words[-1]).absolute(), environment)


def add_system_arguments(parser: argparse.ArgumentParser) -> None:
    """Adds the options that select the systems, and those that run_new_cluster() reads."""
    parser.set_defaults(systems=[])
    add_argument = parser.add_argument
    add_argument("--arenafs", dest="systems", action="append", metavar="SYSTEM",
                 type=partial(parse_system, Arenafs), help="an arenafs binary; repeatable")
    add_argument("--preload", dest="systems", action="append", metavar="SYSTEM",
                 type=partial(parse_system, PreloadedArenafs),
                 help="the same, with its preload library; repeatable")
    add_argument("--peer", dest="systems", action="append", metavar="SYSTEM",
                 type=partial(parse_system, Peer), help="a peer's launcher; repeatable")
    add_layout_arguments(parser)


def add_layout_arguments(parser: argparse.ArgumentParser) -> None:
    """Adds the options that run_new_cluster() reads."""
    add_argument = parser.add_argument
    add_argument("--size", default="16G", help="of the arenafs volume (default: %(default)s)")
    add_argument("--state-dir", type=Path, default=Path("/var/tmp"),
                 help="directory on a disk, for the metadata (default: %(default)s)")
    add_argument("--disk-dir", type=Path, help="put the array in this directory, not on a tmpfs")
    add_argument("--tmpfs-size", default="50%", help="default: %(default)s")


@contextmanager
def run_new_cluster(
    arguments: argparse.Namespace, system: System, mount_count: int
) -> Iterator[Layout]:
    """Runs `system` in new directories, which are removed afterwards."""
    tmpfs_size = None if arguments.disk_dir else arguments.tmpfs_size
    with (create_temporary_directory(arguments.state_dir) as state_directory,
          create_array(arguments.disk_dir or arguments.state_dir, tmpfs_size) as data_directory):
        layout = Layout(state_directory, data_directory, mount_count, arguments.size)
        with run_cluster(system, layout):
            yield layout
