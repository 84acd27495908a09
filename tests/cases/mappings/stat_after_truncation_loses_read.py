"""A stat during a read into a mapping loses the read's bytes if the file was extended earlier (P1).
The ftruncate has returned before the read starts. The control has no stat.
"""

import ctypes
import os
import threading
import time

from c_library import LIBC
from case_calls import map_shared, read_file, write_file
from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_cluster

PART_SIZE = 256 * KIB


def append_part(source, target, offset, run_during_read):
    os.ftruncate(target, offset + PART_SIZE)
    address = map_shared(target, offset + PART_SIZE)
    ctypes.memset(address + offset, 0, PART_SIZE)
    os.fsync(target)
    reader = threading.Thread(
        target=LIBC.read, args=(source, ctypes.c_void_p(address + offset), PART_SIZE))
    run_during_read(reader)
    reader.join()
    LIBC.munmap(address, offset + PART_SIZE)
    os.fsync(target)


def run_case():
    with start_cluster(mounts=2) as cluster:
        a, b = cluster.get_mount_paths()
        data = os.urandom(PART_SIZE)
        write_file(b / "source-0", data)
        write_file(b / "source-1", data)
        target = os.open(a / "target", os.O_RDWR | os.O_CREAT)

        def stat_during_read(reader):
            # A latency spike keeps the read in flight.
            names = cluster.get_names("block-")
            cluster.pause(*names)
            timer = threading.Timer(1, cluster.resume, names)
            timer.start()
            reader.start()
            time.sleep(0.5)
            if not IS_CONTROL:
                os.stat(a / "target")
            timer.join()

        for index in range(2):
            source = os.open(a / f"source-{index}", os.O_RDONLY)
            append_part(source, target, index * PART_SIZE, stat_during_read)
            os.close(source)
        os.close(target)
        content = read_file(b / "target")
    wrong_count = sum(left != right for left, right in zip(content, 2 * data))
    print(f"after fsync and close, B reads {wrong_count} wrong bytes")
    assert_correct(content == 2 * data)


if __name__ == "__main__":
    run_and_exit(run_case)
