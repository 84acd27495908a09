"""Usage: restore_load.py CONFIG DIRECTORY_ON_ONE_MOUNT DIRECTORY_ON_ANOTHER_MOUNT

As feature_load.py, for snapshots and the trash. A command that fails abandons the iteration. The
trash policy of the subdirectory check_trash must outlast every iteration.
"""

import errno
import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path
from random import Random
from typing import Any

from feature_load import KIB, MAX_IDLE_SECONDS, MIB, fails_with, run_checks

ARENAFS_VARIABLE = "ARENAFS_PROGRAM"


def run_command(*arguments: str | Path) -> Any:
    result = subprocess.run(
        [os.environ[ARENAFS_VARIABLE], *arguments, "--json", "--config", sys.argv[1]],
        capture_output=True, text=True)
    if result.returncode == 1:
        print(f"time_ns={time.monotonic_ns()} {arguments}: {result.stderr}", file=sys.stderr)
        raise OSError(errno.EIO, result.stderr)
    assert result.returncode == 0, f"{arguments}: exit_code={result.returncode} {result.stderr}"
    return json.loads(result.stdout or "null")


def write_files(directory: Path, generator: Random) -> dict[str, bytes]:
    """Returns the contents by name. The large file has several stripes."""
    files = {"small": generator.randbytes(generator.randint(1, 64 * KIB)),
             "large": generator.randbytes(generator.randint(3 * MIB, 5 * MIB))}
    directory.mkdir()
    for name, data in files.items():
        (directory / name).write_bytes(data)
    return files


def assert_files(directory: Path, expected_files: dict[str, bytes]) -> None:
    files = {path.name: path.read_bytes() for path in directory.iterdir()}
    assert files == expected_files, (
        f"{directory}: sizes={ {name: len(data) for name, data in files.items()} } "
        f"expected_sizes={ {name: len(data) for name, data in expected_files.items()} }")


def check_snapshot(local: Path, remote: Path, generator: Random) -> None:
    """A snapshot keeps closed files through later changes, restores them, and disappears."""
    for snapshot in run_command("snapshot", "list", local)["snapshots"]:
        run_command("snapshot", "delete", local, snapshot["name"])
    # A failed command can take effect later, so no name is used twice.
    name = generator.randbytes(8).hex()
    files = write_files(local / name, generator)
    run_command("snapshot", "create", local, name)
    with open(remote / name / "large", "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), generator.randbytes(MIB), generator.randrange(3 * MIB))
    (remote / name / "small").rename(remote / name / "renamed")
    if generator.random() < 0.5:
        (remote / name / "large").unlink()
    time.sleep(generator.uniform(0, 4 * MAX_IDLE_SECONDS))
    for directory in (remote, local):
        assert_files(directory / ".snapshots" / name / name, files)
    run_command("snapshot", "restore", local, name, "--only", name)
    run_command("snapshot", "delete", local, name)
    assert fails_with(errno.ENOENT, (remote / ".snapshots" / name).stat)
    time.sleep(generator.uniform(0, MAX_IDLE_SECONDS))
    assert_files(remote / name, files)


def check_trash(local: Path, remote: Path, generator: Random) -> None:
    """The trash restores a removed directory, and a replaced or truncated file."""
    run_command("trash", "purge", local)
    name = generator.randbytes(8).hex()
    files = write_files(local / name, generator)
    deleted_path = Path(name, "large")
    match generator.choice(["removed", "replaced", "truncated"]):
        case "removed":
            deleted_path = Path(name)
            shutil.rmtree(remote / name)
        case "replaced":
            (remote / "replacement").write_bytes(b"x")
            (remote / "replacement").rename(remote / deleted_path)
        case "truncated":
            os.truncate(remote / deleted_path, 0)
    time.sleep(generator.uniform(0, 4 * MAX_IDLE_SECONDS))
    assert run_command("trash", "list", local / name)["entries"], f"{name} is not in the trash"
    run_command("trash", "restore", local / deleted_path)
    for directory in (remote, local):
        assert_files(directory / name, files)


CHECKS = (check_snapshot, check_trash)

if __name__ == "__main__":
    sys.exit(run_checks(CHECKS, list(map(Path, sys.argv[2:]))))
