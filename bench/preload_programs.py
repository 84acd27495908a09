#!/usr/bin/env python3
"""Times ordinary programs with and without the preload library. See docs/preload.md."""

import argparse
import shutil
import statistics
import subprocess
import sys
import sysconfig
import tempfile
import time
from pathlib import Path

UNPRIVILEGED_ID = 65534
IMPORTS = ("import argparse, asyncio, decimal, email.mime.multipart, http.server, json, "
           "logging.handlers, multiprocessing.pool, pydoc, tarfile, unittest, xml.dom.minidom")
THREADS = ("import concurrent.futures, glob, os; paths = glob.glob('{}/lib/*/*.py') * 20; "
           "list(concurrent.futures.ThreadPoolExecutor(16).map(os.stat, paths))")


def copy_standard_library(prefix: Path) -> None:
    source = Path(sysconfig.get_path("stdlib"))
    shutil.copytree(source, prefix / "lib" / source.name,
                    ignore=shutil.ignore_patterns("site-packages", "test", "config-*"))
    prefix.chmod(0o755)


def time_command(command: list[str], prefix: Path, library: str) -> float:
    """Returns milliseconds. The user does not own `prefix`, so the kernel checks ACLs."""
    environment = {"PATH": "/usr/bin", "PYTHONHOME": str(prefix), "LD_PRELOAD": library}
    start_time = time.perf_counter()
    subprocess.run([word.format(prefix) for word in command], env=environment, cwd="/",
                   user=UNPRIVILEGED_ID, stdout=subprocess.DEVNULL, check=True)
    return (time.perf_counter() - start_time) * 1000


def print_times(name: str, command: list[str], runs: list[list[tuple[Path, str]]]) -> None:
    """Each element of `runs` has one prefix and library per column."""
    rows = [[time_command(command, *variant) for variant in variants] for variants in runs]
    print(f"| {name} |", *(f"{statistics.median(column):.2f} |" for column in zip(*rows)),
          flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("library", type=Path, help="libarenafs_preload.so")
    parser.add_argument("mount", type=Path, help="the measured mount")
    parser.add_argument("other_mount", type=Path, help="writes the files")
    arguments = parser.parse_args()
    library = str(arguments.library.resolve())
    with (tempfile.TemporaryDirectory(dir="/var/tmp") as local_directory,
          tempfile.TemporaryDirectory(dir=arguments.other_mount) as other_directory):
        local = Path(local_directory)
        copy_standard_library(local)
        Path(other_directory).chmod(0o755)
        copies = [arguments.mount.resolve() / Path(other_directory).name / str(index)
                  for index in range(2)]
        for copy in copies:
            copy_standard_library(Path(other_directory) / copy.name)
        variants = [(local, ""), (local, library), (copies[0], ""), (copies[1], library)]
        print("| Median, ms | Local | Local, library | Plain mount | Mount, library |")
        print("|---|--:|--:|--:|--:|")
        print_times("First `ls -lR`", ["ls", "-lR", "{}"], [variants])
        for name, command, run_count in [
                ("`ls -lR`", ["ls", "-lR", "{}"], 3),
                ("`find -size`", ["find", "{}", "-size", "+1k"], 3),
                ("Python imports", [sys.executable, "-S", "-c", IMPORTS], 7),
                ("`stat` in 16 threads", [sys.executable, "-S", "-c", THREADS], 3),
                ("`test -e`", ["test", "-e", "{}/lib"], 101)]:
            print_times(name, command, [variants] * run_count)


if __name__ == "__main__":
    main()
