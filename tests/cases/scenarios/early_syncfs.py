"""Whether syncfs returns before the data is committed."""

import mmap
import os
from concurrent.futures import ThreadPoolExecutor, wait

from c_library import LIBC
from case_setup import start_cluster


def is_sync_early(is_mapped: bool, must_kill: bool = False) -> bool:
    with start_cluster(mounts=1, size="64M") as cluster, ThreadPoolExecutor(1) as executor:
        path = cluster.get_mount_path(0) / "frame"
        path.write_bytes(bytes(2 * mmap.PAGESIZE))
        descriptor = os.open(path, os.O_RDWR)
        log = os.open(path.with_name("log"), os.O_WRONLY | os.O_CREAT)
        with mmap.mmap(descriptor, 0) as mapping:
            mapping.read_byte()
            with cluster.pause_processes(*cluster.get_names("block-")):
                if is_mapped:
                    mapping[0] = 1
                else:
                    os.write(log, bytes(2 * mmap.PAGESIZE))
                call = executor.submit(LIBC.syncfs, descriptor)
                wait([call], timeout=0.5)
                if must_kill:
                    cluster.kill("mount-0")
                    call.result()
                is_early = call.done() and call.result() == 0
            call.result()
        LIBC.close(descriptor)
        LIBC.close(log)
    print(f"syncfs returned 0 before the commit: {is_early}")
    return bool(is_early)
