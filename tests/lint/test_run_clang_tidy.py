"""A batch of scripts/run_clang_tidy.py has the same result as its files have separately."""

import json
import subprocess
import sys

import pytest

from harness import REPOSITORY


def check_sources(directory, *sources):
    (directory / ".clang-tidy").symlink_to(REPOSITORY / ".clang-tidy")
    (directory / "shared.h").write_text("#pragma once\nnamespace shared { int get_size(); }\n")
    paths = [directory / f"source_{index}.cc" for index in range(len(sources))]
    for path, source in zip(paths, sources):
        path.write_text(f'#include "shared.h"\n{source}\n')
    (directory / "compile_commands.json").write_text(json.dumps([
        {"directory": str(directory), "file": str(path),
         "command": f"c++ -I{directory} -o {path}.o -c {path}"} for path in paths]))
    return subprocess.run([sys.executable, REPOSITORY / "scripts/run_clang_tidy.py",
                           "--build-directory", directory, "--job-count", "1", *paths],
                          stdout=subprocess.PIPE, text=True)


def test_clean_files_pass_as_one_batch(scratch_directory):
    result = check_sources(scratch_directory, "int first = 0;", "int second = 0;")
    assert (result.returncode, result.stdout) == (0, "")


@pytest.mark.parametrize(("source", "check_name"), [
    ("int BadName = 0;", "readability-identifier-naming"),
    ('#include "shared.h"', "readability-duplicate-include"),
    ("using shared::get_size;", "misc-unused-using-decls")])
def test_diagnostic_names_file_and_line(scratch_directory, source, check_name):
    result = check_sources(scratch_directory, source,
                           "using shared::get_size;\nint size = get_size();")
    assert result.returncode == 1
    assert "source_0.cc:2:" in result.stdout and check_name in result.stdout


def test_name_collision_does_not_fail(scratch_directory):
    result = check_sources(scratch_directory, *["namespace { int count = 0; }"] * 2)
    assert result.returncode == 0 and "checking separately" in result.stdout
