"""open(O_CREAT | O_TRUNC) loses its race against another mount's link to a file with dirty pages.
The daemon drops those pages without the inode's lock, which can deadlock with a concurrent
ftruncate. That is rare, so this asserts that the kernel truncates the file instead.

--control omits O_TRUNC.
"""

import contextlib
import mmap
import os
import random
import re
import threading
import time
import urllib.request

from case_calls import try_call
from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_cluster

FILE_SIZE = 64 * KIB
ROUND_COUNT = 60


def run_case() -> None:
    with start_cluster(mounts=2, size="256M") as cluster:
        root, other_root = cluster.get_mount_paths()
        flags = os.O_WRONLY | os.O_CREAT | (0 if IS_CONTROL else os.O_TRUNC)
        with open(root / "source", "w+b", 0) as file:
            file.truncate(FILE_SIZE)
            with mmap.mmap(file.fileno(), FILE_SIZE) as mapping:
                for index in range(ROUND_COUNT):
                    file.truncate(FILE_SIZE)
                    mapping[0] = 1
                    linker = threading.Thread(target=try_call, args=(
                        os.link, other_root / "source", other_root / str(index)))
                    linker.start()
                    time.sleep(random.random() / 1000)
                    os.close(os.open(root / str(index), flags))
                    linker.join()
        log = (cluster.directory / "log/mount-0.log").read_text()
        url = re.findall(r"http://\S+/metrics", log)[-1]
        with contextlib.closing(urllib.request.urlopen(url)) as response:
            metrics = response.read().decode()
    print(re.findall(r"fuse.create_race_lost.*", metrics))
    assert_correct("fuse.erased_pages_dropped" not in metrics)


if __name__ == "__main__":
    run_and_exit(run_case)
