"""Removes each defence of mutants.toml from a copy of the tree, and requires a test to fail."""

import fcntl
import os
import re
import subprocess
import sys
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree

import pytest

REPOSITORY = Path(__file__).resolve().parents[2]
# It is kept between runs, so that they build incrementally.
COPY_DIRECTORY = REPOSITORY / "build/mutation"
TEST_TIMEOUT_SECONDS = 1800
PYTEST_ASSERTION_PATTERN = re.compile(r"assert |AssertionError|Failed: DID NOT RAISE")


@dataclass(frozen=True)
class Mutant:
    name: str
    file: str
    original: str
    replacement: str
    test: str


def load_mutants() -> list[Mutant]:
    tables = tomllib.loads(Path(__file__).with_name("mutants.toml").read_text())
    return [Mutant(name, **fields) for name, fields in tables.items()]


def is_pytest_node(test: str) -> bool:
    return "::" in test


class TreeCopy:
    """A copy of the repository with its own release build."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.build_directory = directory / "build/release"
        self.passing_tests: set[str] = set()
        # Without --times, exactly the files whose contents differ get a new modification time.
        subprocess.run(["rsync", "--recursive", "--perms", "--checksum", "--delete",
                        "--exclude=/build", "--exclude=.*", "--exclude=__pycache__",
                        f"{REPOSITORY}/", directory], check=True)
        subprocess.run(["cmake", "--preset=release"], cwd=directory, check=True)

    @contextmanager
    def apply_mutant(self, mutant: Mutant) -> Iterator[None]:
        path = self.directory / mutant.file
        source = path.read_text()
        path.write_text(source.replace(mutant.original, mutant.replacement))
        try:
            yield
        finally:
            path.write_text(source)

    def build_targets(self, targets: list[str]) -> None:
        job_count = os.environ.get("ARENAFS_JOB_COUNT", str(len(os.sched_getaffinity(0))))
        subprocess.run(["ninja", "-C", self.build_directory, "-j", job_count, *targets], check=True)

    def run_test(self, test: str) -> list[str]:
        """Builds and runs `test`, and returns the messages of its failed assertions.

        Raises on every other failure: a build error, a crash, a timeout or an unknown test.
        """
        report_path = self.build_directory / "report.xml"
        report_path.unlink(missing_ok=True)
        if is_pytest_node(test):
            self.build_targets(["arenafs", "arenafs-bench", "disk_stall", "reply_pause"])
            command = [sys.executable, "-m", "pytest", "-x", f"--junitxml={report_path}", test]
        else:
            executable, gtest_filter = test.split(":", 1)
            self.build_targets([executable])
            command = [str(self.build_directory / executable), "--gtest_fail_fast",
                       f"--gtest_filter={gtest_filter}", f"--gtest_output=xml:{report_path}"]
        environment = os.environ | {"ARENAFS_BUILD_DIRECTORY": str(self.build_directory)}
        exit_code = subprocess.run(command, cwd=self.directory, env=environment,
                                   timeout=TEST_TIMEOUT_SECONDS).returncode
        assert exit_code in (0, 1), f"test={test} ended with exit_code={exit_code}"
        report = ElementTree.parse(report_path)
        assert report.find(".//testcase") is not None, f"test={test} selects no test case"
        messages = [failure.attrib["message"] for failure in report.iter("failure")]
        if is_pytest_node(test):
            messages = list(filter(PYTEST_ASSERTION_PATTERN.match, messages))
        assert bool(messages) == (exit_code == 1), f"test={test} failed without an assertion"
        return messages


@pytest.fixture(scope="module")
def tree_copy() -> Iterator[TreeCopy]:
    COPY_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with open(COPY_DIRECTORY / ".lock", "w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        yield TreeCopy(COPY_DIRECTORY)


for_each_mutant = pytest.mark.parametrize("mutant", load_mutants(), ids=lambda mutant: mutant.name)


@for_each_mutant
def test_original_occurs_once(mutant: Mutant) -> None:
    assert (REPOSITORY / mutant.file).read_text().count(mutant.original) == 1


@pytest.mark.long
@for_each_mutant
def test_mutant_is_killed(tree_copy: TreeCopy, mutant: Mutant) -> None:
    if mutant.test not in tree_copy.passing_tests:
        assert tree_copy.run_test(mutant.test) == [], "the test fails on the unmodified source"
        tree_copy.passing_tests.add(mutant.test)
    with tree_copy.apply_mutant(mutant):
        messages = tree_copy.run_test(mutant.test)
    assert messages, f"mutant={mutant.name} survives test={mutant.test}"
    print(f"mutant={mutant.name} is killed by: {messages[0]!r}")
