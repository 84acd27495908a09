"""Damaged files whose paths together exceed 16 MiB make `scrub findings` list nothing (P4)."""

import concurrent
import concurrent.futures
import os
import re

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


NAME = "n" * 255
SEGMENT_DEPTH = 500
# Each has a path of 1 MiB, at nearly the greatest depth.
COPY_COUNT = 18


def make_segment(root_descriptor, name):
    """Creates a chain of directories, and returns a descriptor of the deepest."""
    descriptor = os.dup(root_descriptor)
    for component in [name] + [NAME] * SEGMENT_DEPTH:
        os.mkdir(component, dir_fd=descriptor)
        child = os.open(component, os.O_RDONLY, dir_fd=descriptor)
        os.close(descriptor)
        descriptor = child
    return descriptor


def run_case():
    with start_cluster(mounts=1, size="64M") as cluster:
        mount = cluster.get_mount_path(0)
        content = os.urandom(4096)
        (mount / "frame").write_bytes(content)
        root = os.open(mount, os.O_RDONLY)
        segment_count = 2 if IS_CONTROL else 8
        with concurrent.futures.ThreadPoolExecutor(24) as pool:
            leaves = list(
                pool.map(lambda index: make_segment(root, f"segment-{index}"), range(segment_count))
            )
        for index in range(COPY_COUNT):
            descriptor = os.open(f"copy-{index}", os.O_CREAT | os.O_WRONLY, dir_fd=leaves[0])
            os.write(descriptor, content)
            os.close(descriptor)
        for index in range(1, segment_count):
            os.rename(f"segment-{index - 1}", "next", src_dir_fd=root, dst_dir_fd=leaves[index])
        for descriptor in leaves + [root]:
            os.close(descriptor)

        for path in cluster.get_lun_paths():
            with open(path, "r+b") as lun:
                for match in re.finditer(re.escape(content[:64]), lun.read()):
                    lun.seek(match.start())
                    lun.write(bytes(64))
        assert cluster.run_command("scrub", "run", "--wait", check=False).returncode == 1
        result = cluster.run_command("scrub", "findings", check=False)
        print(f"scrub findings: exit code {result.returncode}: {result.stderr[:300]}")
        assert_correct('path="/frame"' in result.stdout)
        assert_correct(result.stdout.count("/copy-") == COPY_COUNT)
        assert_correct(len(result.stdout) < COPY_COUNT * 8192)


if __name__ == "__main__":
    run_and_exit(run_case)
