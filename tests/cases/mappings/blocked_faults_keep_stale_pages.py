"""While page faults of many files wait, a fenced mount keeps serving another file's old pages.

That breaks P3. The control has fewer waiting faults than the daemon has invalidations.
"""

import ctypes
import mmap
import multiprocessing
import os
import threading
import time

from c_library import LIBC
from case_calls import write_file
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster
from tcp_proxy import FORWARD, HOLD

TEXTURE_COUNT = 8 if IS_CONTROL else 96
TEXTURE_SIZE = 64 * MIB
STATUS_SIZE = 4096


def send_file(descriptor):
    """Returns the first bytes that sendfile reads, or the text of its error."""
    reader, writer = os.pipe()
    try:
        return os.read(reader, os.sendfile(writer, descriptor, 0, 3))
    except OSError as error:
        return error.strerror


def load_byte(address):
    """The fault blocks without the interpreter's lock."""
    ctypes.memmove(ctypes.create_string_buffer(1), address, 1)


def load_textures(addresses):
    barrier = threading.Barrier(len(addresses), action=lambda: time.sleep(2))

    def load_texture(address):
        barrier.wait()
        load_byte(address + TEXTURE_SIZE // 2)

    threads = [threading.Thread(target=load_texture, args=[address]) for address in addresses]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def run_case():
    with start_cluster(mounts=2) as cluster:
        network = cluster.insert_proxies([0])
        a, b = cluster.get_mount_paths()
        addresses = []
        for index in range(TEXTURE_COUNT):
            path = a / f"texture-{index}"
            path.touch()
            os.truncate(path, TEXTURE_SIZE)
            descriptor = os.open(path, os.O_RDONLY)
            addresses.append(
                LIBC.mmap(None, TEXTURE_SIZE, mmap.PROT_READ, mmap.MAP_PRIVATE, descriptor, 0))
            os.close(descriptor)
            load_byte(addresses[-1])
        write_file(b / "status", b"old".ljust(STATUS_SIZE))
        status = os.open(a / "status", os.O_RDONLY)
        assert send_file(status) == b"old"
        # A waiting fault can hold the lock of its address space, which the proxies need.
        loader = multiprocessing.Process(target=load_textures, args=[addresses])
        loader.start()
        network.store.set_policy(HOLD)
        cluster.wait_for_confirmed_fences(["mount-0"])
        with open(b / "status", "r+b") as file:
            file.write(b"new")
        time.sleep(8)
        outcome = send_file(status)
        print(f"sendfile 8 s after the confirmed fence and B's close: {outcome}", flush=True)
        network.store.set_policy(FORWARD)
        loader.join()
        for address in addresses:
            LIBC.munmap(address, TEXTURE_SIZE)
        LIBC.close(status)
    assert_correct(outcome != b"old")


if __name__ == "__main__":
    run_and_exit(run_case)
