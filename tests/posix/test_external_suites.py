"""pjdfstest, fsx and fio. Debian has only fio, so the environment names the other two."""

import os
from pathlib import Path

import pytest

from system_calls import requires_root, run_program


def get_tool_path(variable_name):
    if variable_name not in os.environ:
        pytest.skip(f"{variable_name} is not set")
    return Path(os.environ[variable_name])


@requires_root
@pytest.mark.long
@pytest.mark.parametrize("suite", ["chmod", "chown", "ftruncate", "link", "mkdir", "mkfifo",
                                   "mknod", "open", "posix_fallocate", "rename", "rmdir",
                                   "symlink", "truncate", "unlink", "utimensat"])
def test_pjdfstest(mounts, suite):
    directory = get_tool_path("ARENAFS_PJDFSTEST_DIRECTORY")
    run_program("prove", "--recurse", directory / "tests" / suite, cwd=mounts[0])


@pytest.mark.long
@pytest.mark.parametrize("options", [[], ["-R", "-W"], ["-Z", "-R", "-W"]],
                         ids=["mappings", "no_mappings", "direct"])
def test_fsx(paths, scratch_directory, options):
    run_program(get_tool_path("ARENAFS_FSX"), "-N", 3000, "-P", scratch_directory, *options,
                paths[0])


@pytest.mark.parametrize("pattern", ["write", "randwrite"])
def test_fio_verifies_its_data_on_both_mounts(mounts, scratch_directory, pattern):
    command = ["fio", "--name=frame", f"--rw={pattern}", "--size=4M", "--bsrange=1k-256k",
               "--numjobs=2", "--ioengine=sync", "--verify=crc32c"]
    run_program(*command, f"--directory={mounts[0]}", cwd=scratch_directory)
    run_program(*command, f"--directory={mounts[1]}", "--verify_only", cwd=scratch_directory)
