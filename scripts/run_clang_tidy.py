"""Runs clang-tidy on concatenated sources, because most of its time goes to shared headers.

The files of a batch that fails are checked again separately. Only those results are reported, so
a name collision between two files costs time and never fails the run.
"""

import argparse
import json
import re
import shlex
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import dataclass, field
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
MAX_BATCH_SIZE = 8
# Approximates the names that a file defines at namespace scope.
DEFINITION_PATTERN = re.compile(
    r"^(?!namespace)\w[^=({\n]*? (\w+)(?:\(| =| \{|\{|\[| : | final)", re.MULTILINE)
ALIAS_PATTERN = re.compile(r"^(?:using [\w:]*::|namespace )(\w+)(?:;| =)", re.MULTILINE)


@dataclass
class Batch:
    compile_arguments: list[str]
    paths: list[Path] = field(default_factory=list)
    defined_names: set[str] = field(default_factory=set)


def read_compile_commands(build_directory: Path) -> list[dict[str, str]]:
    """Returns the compilation database, with a unity file's entry replaced by its sources'."""
    entries = []
    for entry in json.loads((build_directory / "compile_commands.json").read_text()):
        paths = [entry["file"]]
        if Path(entry["file"]).parent.name == "Unity":
            paths = re.findall(r'#include "(.*)"', Path(entry["file"]).read_text())
        entries += [entry | {"file": path, "command": entry["command"].replace(entry["file"], path)}
                    for path in paths]
    return entries


def read_compile_arguments(build_directory: Path) -> dict[Path, list[str]]:
    """Returns each source's compiler command, without the output and input files."""
    entries = json.loads((build_directory / "compile_commands.json").read_text())
    return {Path(entry["file"]).resolve(): shlex.split(entry["command"].rpartition(" -o ")[0])
            for entry in entries}


def may_have_unused_alias(source: str) -> bool:
    """In a batch, a use by another file would hide an unused using-declaration or alias."""
    code = re.sub(r'"(?:\\.|[^"\\\n])*"|//.*', "", ALIAS_PATTERN.sub("", source))
    return any(not re.search(rf"(?<![\w:.]){name}\b", code)
               for name in ALIAS_PATTERN.findall(source))


def create_batches(paths: list[Path], build_directory: Path) -> list[Batch]:
    """Groups the files that have the same compiler command and define different names."""
    arguments_by_path = read_compile_arguments(build_directory)
    batches: list[Batch] = []
    for path in paths:
        source = path.read_text()
        arguments = [] if may_have_unused_alias(source) else arguments_by_path.get(path, [])
        names = set(DEFINITION_PATTERN.findall(source))
        for batch in batches:
            if (arguments and batch.compile_arguments == arguments
                    and len(batch.paths) < MAX_BATCH_SIZE and not names & batch.defined_names):
                break
        else:
            batch = Batch(arguments)
            batches.append(batch)
        batch.paths.append(path)
        batch.defined_names |= names
    return sorted(batches, key=lambda batch: -sum(path.stat().st_size for path in batch.paths))


def run_clang_tidy(*arguments: str | Path) -> subprocess.CompletedProcess[str]:
    # Without carets, clang omits its count of suppressed warnings in system headers.
    return subprocess.run(
        ["clang-tidy", "--quiet", f"--header-filter=^{REPOSITORY}/(src|bench|tests)/",
         "--extra-arg=-Wno-everything", "--extra-arg=-fno-caret-diagnostics", *arguments],
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def is_batch_clean(batch: Batch) -> bool:
    with tempfile.TemporaryDirectory(prefix="arenafs-lint.") as directory:
        Path(directory, ".clang-tidy").symlink_to(REPOSITORY / ".clang-tidy")
        batch_path = Path(directory, "batch.cc")
        # Some checks ignore included files. An #undef resets readability-duplicate-include.
        batch_path.write_text("\n#undef NEXT_FILE\n".join(path.read_text() for path in batch.paths))
        return run_clang_tidy(batch_path, "--", *batch.compile_arguments[1:]).returncode == 0


def check_batches(batches: list[Batch], build_directory: Path, job_count: int) -> bool:
    """Prints the diagnostics, and returns whether every file passed."""
    with ThreadPoolExecutor(job_count) as executor:
        batch_runs = {executor.submit(is_batch_clean, batch): batch
                      for batch in batches if len(batch.paths) > 1}
        file_runs = [executor.submit(run_clang_tidy, "-p", build_directory, batch.paths[0])
                     for batch in batches if len(batch.paths) == 1]
        for batch_run in as_completed(batch_runs):
            if not batch_run.result():
                paths = batch_runs[batch_run].paths
                print("clang-tidy: checking separately:", *(path.name for path in paths))
                file_runs += [executor.submit(run_clang_tidy, "-p", build_directory, path)
                              for path in paths]
        for file_run in file_runs:
            print(file_run.result().stdout, end="", flush=True)
    return all(file_run.result().returncode == 0 for file_run in file_runs)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", type=Path, required=True)
    parser.add_argument("--job-count", type=int, required=True)
    parser.add_argument("paths", type=Path, nargs="+")
    options = parser.parse_args()
    for path in options.paths:
        if not path.is_file():
            parser.error(f"path={path} is not a file")
    with tempfile.TemporaryDirectory(prefix="arenafs-lint.") as directory:
        Path(directory, "compile_commands.json").write_text(
            json.dumps(read_compile_commands(options.build_directory)))
        batches = create_batches([path.resolve() for path in options.paths], Path(directory))
        return 0 if check_batches(batches, Path(directory), options.job_count) else 1


if __name__ == "__main__":
    sys.exit(main())
