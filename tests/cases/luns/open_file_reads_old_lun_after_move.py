"""`lun remove` has moved all data of a file from a failing block server, but cannot finish, because
another file is damaged. When that server then dies, reads of the open file wait for it and give
EIO, although a new descriptor reads the same bytes (LR2, P1).

A move must raise the `data_version` of a file that is unchanged since the backup too, or
FileReader::get_mapping() keeps its cached page of the extent map.
"""

import mmap
import os
import time

from case_calls import try_call
from case_lun_removal import list_lun_ids
from case_setup import (IS_CONTROL, KIB, assert_correct, run_and_exit, run_and_print,
                        start_cluster)

BLOCK_COUNT = 9000
MARKER = b"a block that is damaged later"


def damage_marked_blocks(cluster):
    for path in cluster.get_lun_paths():
        with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as data:
            while (offset := data.find(MARKER)) >= 0:
                data[offset] = 0


# --control takes no backup.
def run_case():
    with start_cluster(mounts=2, size="256M", arena_size="4M") as cluster:
        directory = cluster.get_mount_path(0)
        with open(directory / "cache", "wb", buffering=0) as file:
            for index in range(BLOCK_COUNT):
                os.pwrite(file.fileno(), os.urandom(4 * KIB), index * 8 * KIB)
        for index in range(16):
            (directory / f"damaged-{index}").write_bytes(MARKER + os.urandom(1024 * KIB))
        damage_marked_blocks(cluster)
        if not IS_CONTROL:
            cluster.run_command("backup", "create", cluster.directory / "metadata.backup")
        path = cluster.get_mount_path(1) / "cache"
        offsets = [index * 8 * KIB for index in range(BLOCK_COUNT // 2, BLOCK_COUNT, 50)]
        with open(path, "rb", buffering=0) as file:
            os.pread(file.fileno(), 1, offsets[0])
            result = run_and_print(cluster, "lun", "remove", *list_lun_ids(cluster, "block-0"))
            assert "all others have moved" in result.stderr
            cluster.kill("block-0")
            start_time = time.monotonic()
            outcome = try_call(lambda: [os.pread(file.fileno(), 1, offset) for offset in offsets])
            print(f"outcome={outcome} seconds={time.monotonic() - start_time:.1f}")
        assert len(path.read_bytes()) > offsets[-1]
        assert_correct(outcome == "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
