"""Ordinary programs that compare_programs.py times, with their inputs and result checks."""

import hashlib
import os
import random
import stat
import subprocess
import sys
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from systems import CommandError

MODULES_PER_PACKAGE = 20
BUILD_JOB_COUNT = 8
TIMEOUT_SECONDS = 300
ATTRIBUTE_NAMES = ("user.shot", "system.posix_acl_access", "system.posix_acl_default")
# Excludes the user's Git configuration and Python settings, such as PYTHONDONTWRITEBYTECODE.
ENVIRONMENT = {"PATH": os.environ["PATH"], "GIT_CONFIG_NOSYSTEM": "1", "LC_ALL": "C"}


class WrongResultError(Exception):
    """A program succeeded, but its output or its files differ from the expected ones."""


@dataclass(frozen=True)
class Inputs:
    """A generated source tree, and a Git repository and a tar archive of it, on a local disk."""

    directory: Path
    module_count: int

    def get_expected_sum(self) -> int:
        """Returns what the C++ program and the Python program print."""
        return sum(range(self.module_count))


@dataclass(frozen=True)
class Program:
    name: str
    # Runs in the root of the mount with this index.
    mount_index: int
    command: Sequence[str | Path]
    # Takes the root of another mount and the standard output. Raises WrongResultError.
    check_result: Callable[[Path, str], None]
    # The directory that the program fills, if any.
    output_directory: str | None = None


def run_program(directory: Path, *command: str | Path) -> str:
    """Runs `command` in `directory` and returns its standard output."""
    environment = {**ENVIRONMENT, "LD_PRELOAD": os.environ.get("LD_PRELOAD", "")}
    result = subprocess.run(command, cwd=directory, env=environment, stdin=subprocess.DEVNULL,
                            capture_output=True, text=True, errors="replace",
                            timeout=TIMEOUT_SECONDS)
    if result.returncode != 0:
        raise CommandError(f"{command[0]}: exit code {result.returncode}: "
                           f"{(result.stdout + result.stderr)[-300:]}")
    return result.stdout


def write_sources(tree: Path, module_count: int) -> None:
    """Writes a C++ header, a Python module and an asset per module, and the main programs."""
    generator = random.Random(1)
    packages: dict[str, list[str]] = {}
    for index in range(module_count):
        package, module = f"package{index // MODULES_PER_PACKAGE}", f"module{index}"
        packages.setdefault(package, []).append(module)
        (tree / package).mkdir(parents=True, exist_ok=True)
        stem = tree / package / module
        stem.with_suffix(".h").write_text(f"constexpr int k_{module} = {index};\n")
        stem.with_suffix(".py").write_text(f"VALUE = {index}\n")
        stem.with_suffix(".bin").write_bytes(generator.randbytes(generator.randrange(1, 65536)))

    python_lines = ["total = 0"]
    objects = {"main.o": "main.cc"}
    (tree / "main.cc").write_text(
        '#include <cstdio>\nint total;\nint main() { std::printf("%d\\n", total); }\n')
    for package, modules in packages.items():
        (tree / package / "__init__.py").touch()
        for module in modules:
            python_lines += [f"import {package}.{module}", f"total += {package}.{module}.VALUE"]
        for index, module in enumerate(modules[::5]):
            included = modules[index * 5:index * 5 + 5]
            objects[f"{package}/{module}.o"] = f"{package}/{module}.cc"
            (tree / package / f"{module}.cc").write_text(
                "".join(f'#include "{name}.h"\n' for name in included) + "extern int total;\n"
                + f"static int sum = total += {' + '.join(f'k_{name}' for name in included)};\n")
    (tree / "main.py").write_text("\n".join([*python_lines, "print(total)\n"]))
    (tree / "build.ninja").write_text("\n".join([
        "rule compile", "  command = g++ -MD -MF $out.d -c $in -o $out", "  depfile = $out.d",
        "rule link", "  command = g++ $in -o $out",
        *(f"build {target}: compile {source}" for target, source in objects.items()),
        f"build main: link {' '.join(objects)}\n"]))


def create_inputs(directory: Path, module_count: int) -> Inputs:
    tree = directory / "tree"
    write_sources(tree, module_count)
    (tree / "latest").symlink_to("package0")
    (tree / "hard_link.bin").hardlink_to(tree / "package0/module0.bin")
    git = ("git", "--git-dir", directory / "repository.git", "--work-tree", tree,
           "-c", "user.name=bench", "-c", "user.email=bench@localhost")
    for arguments in (("init",), ("add", "."), ("commit", "--message", "Add the sources")):
        run_program(tree, *git, *arguments)
    run_program(directory, "tar", "-cf", "tree.tar", "tree")
    for path in tree.glob("*/*0.bin"):
        os.setxattr(path, "user.shot", path.name.encode())
    # The ACLs have their own tree, so that a system without ACLs still gets a time for rsync.
    (directory / "acls").mkdir()
    run_program(directory, "setfacl", "--default", "--modify", "group:1234:rx", "acls")
    (directory / "acls/file").touch()
    return Inputs(directory, module_count)


def list_tree(root: Path) -> list[str]:
    """Returns the sorted relative paths of all entries below `root`, except those of Git."""
    paths: list[str] = []
    for parent, directory_names, file_names in os.walk(root):
        directory_names[:] = [name for name in directory_names if name != ".git"]
        paths += [os.path.relpath(f"{parent}/{name}", root)
                  for name in directory_names + file_names]
    return sorted(paths)


def sync_tree(root: Path) -> None:
    """Calls fsync on every file and directory.

    Otherwise CephFS can take 5 s for another mount's first lookup of each file.
    """
    for path in [root, *root.rglob("*")]:
        if path.is_symlink():
            continue
        descriptor = os.open(path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)


def describe_entry(path: Path, with_metadata: bool) -> list[object]:
    status = path.lstat()
    if stat.S_ISLNK(status.st_mode):
        return [os.readlink(path)]
    description: list[object] = [stat.S_IFMT(status.st_mode)]
    if stat.S_ISREG(status.st_mode):
        description.append(hashlib.sha256(path.read_bytes()).hexdigest())
        if with_metadata:
            description += [status.st_nlink, int(status.st_mtime)]
    if with_metadata:
        names = sorted(set(os.listxattr(path)).intersection(ATTRIBUTE_NAMES))
        description += [status.st_mode, [(name, os.getxattr(path, name)) for name in names]]
    return description


def check_equal(subject: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise WrongResultError(f"{subject}: expected={expected!r:.200} actual={actual!r:.200}")


def check_tree(actual_root: Path, expected_root: Path, with_metadata: bool = False) -> None:
    """Compares names, types and data; with `with_metadata`, also links, mtimes, modes and ACLs."""
    paths = list_tree(expected_root)
    check_equal("missing or surplus paths", set(list_tree(actual_root)) ^ set(paths), set())
    for path in paths:
        check_equal(path, describe_entry(actual_root / path, with_metadata),
                    describe_entry(expected_root / path, with_metadata))


def list_programs(inputs: Inputs) -> list[Program]:
    """Returns the programs in order: each may use the files of earlier ones.

    Each program that only reads has a mount on which nothing has been cached.
    """
    tree = inputs.directory / "tree"
    acl_tree = inputs.directory / "acls"
    expected_output = f"{inputs.get_expected_sum()}\n"

    def check_clone(root: Path, _: str) -> None:
        check_tree(root / "clone", tree)
        run_program(root / "clone", "git", "fsck", "--strict")

    def check_disk_usage(_: Path, output: str) -> None:
        expected = run_program(inputs.directory, "du", "--inodes", "--summarize", "tree")
        check_equal("inode count", output.split()[:1], expected.split()[:1])

    def check_removal(root: Path, _: str) -> None:
        check_equal("the tree exists", "tree" in os.listdir(root), False)

    return [
        Program("git clone", 0,
                ["git", "clone", "--no-local", inputs.directory / "repository.git", "clone"],
                check_clone, "clone"),
        Program(f"C++ build -j{BUILD_JOB_COUNT}", 0,
                ["ninja", "-C", "clone", f"-j{BUILD_JOB_COUNT}"],
                lambda root, _: check_equal("sum", run_program(root, "clone/main"),
                                            expected_output), "clone"),
        Program("rsync -aAXH", 0, ["rsync", "-aAXH", f"{tree}/", "copy"],
                lambda root, _: check_tree(root / "copy", tree, with_metadata=True), "copy"),
        Program("rsync of ACLs", 0, ["rsync", "-aAXH", f"{acl_tree}/", "acls"],
                lambda root, _: check_tree(root / "acls", acl_tree, with_metadata=True), "acls"),
        Program("tar -x", 0, ["tar", "-xf", inputs.directory / "tree.tar"],
                lambda root, _: check_tree(root / "tree", tree), "tree"),
        Program("find", 1, ["find", "tree", "-mindepth", "1", "-printf", r"%P\n"],
                lambda _, output: check_equal("paths", sorted(output.split()), list_tree(tree))),
        Program("du", 2, ["du", "--inodes", "--summarize", "tree"], check_disk_usage),
        Program("Python imports", 3, [sys.executable, "-B", "tree/main.py"],
                lambda _, output: check_equal("sum", output, expected_output)),
        Program("rm -rf", 0, ["rm", "-rf", "tree"], check_removal),
    ]
