"""`mount --takeover` of a mount that is no longer at its first path reports success, and from then
on mappings raise SIGBUS and programs on the volume crash at their start (TK1, TK3). The path
changes through a bind mount and an unmount here; `mount --move` has the same result.
"""

import shutil
import subprocess
import sys

import harness
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "G4"
# Reads a mapping, lets another mount write the file, and reads the mapping again.
MAPPING_PROGRAM = """
import mmap, sys
with open(sys.argv[1], "rb") as file, open(sys.argv[2], "r+b", 0) as remote_file:
    mapping = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
    assert mapping[:3] == b"old"
    remote_file.write(b"new")
    assert mapping[:3] == b"new"
"""


def run_programs(directory, remote_directory, name):
    """Returns the exit codes of a new executable and of MAPPING_PROGRAM."""
    shutil.copy("/bin/true", remote_directory / f"{name}.program")
    (remote_directory / name).write_bytes(b"old")
    return [subprocess.run(command, timeout=150).returncode for command in (
        [directory / f"{name}.program"],
        [sys.executable, "-c", MAPPING_PROGRAM, directory / name, remote_directory / name])]


# --control keeps the first path mounted.
def run_case():
    with start_cluster(mounts=2, size="256M", paths=2) as cluster:
        first_path, remote_path = cluster.get_mount_paths()
        new_path = cluster.directory / "shows"
        new_path.mkdir()
        subprocess.run(["mount", "--bind", first_path, new_path], check=True)
        try:
            if not IS_CONTROL:
                subprocess.run(["umount", first_path], check=True)
            assert run_programs(new_path, remote_path, "before") == [0, 0]
            result = harness.run_arenafs("mount", "--takeover", new_path, check=False)
            exit_codes = run_programs(new_path, remote_path, "after")
            print(f"{result.stdout}{result.stderr}exit_codes={exit_codes}")
            assert_correct(exit_codes == [0, 0])
        finally:
            subprocess.run(["umount", "--lazy", new_path])


if __name__ == "__main__":
    run_and_exit(run_case)
