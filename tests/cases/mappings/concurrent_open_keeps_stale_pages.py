"""After an open beside another process's O_RDWR open, sendfile returns overwritten data."""

import os
import threading
import time

from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_mounts

FILE_SIZE = 128 * MIB
RECORD_SIZE = 8
RECORD_OFFSET = FILE_SIZE - RECORD_SIZE
ROUND_COUNT = 10


def load_pages(path):
    with open(path, "rb") as file, open("/dev/null", "wb") as sink:
        assert os.sendfile(sink.fileno(), file.fileno(), 0, FILE_SIZE) == FILE_SIZE


def send_record(path):
    with open(path, "rb") as file, open(os.memfd_create("record"), "rb") as sink:
        os.sendfile(sink.fileno(), file.fileno(), RECORD_OFFSET, RECORD_SIZE)
        return os.pread(sink.fileno(), RECORD_SIZE, 0)


def open_and_close(path):
    os.close(os.open(path, os.O_RDONLY if IS_CONTROL else os.O_RDWR))


def run_case():
    stale_count = 0
    with start_mounts("--size", "256M") as (_, a, b):
        with open(b + "/clip", "wb") as file:
            file.truncate(FILE_SIZE)
        for index in range(ROUND_COUNT):
            load_pages(a + "/clip")
            record = b"%08d" % index
            with open(b + "/clip", "r+b") as file:
                os.pwrite(file.fileno(), record, RECORD_OFFSET)
            opener = threading.Thread(target=open_and_close, args=(a + "/clip",))
            opener.start()
            time.sleep(0.002)
            stale_count += send_record(a + "/clip") != record
            opener.join()
    print(f"sendfile returned the record from before B's close: {stale_count} of {ROUND_COUNT}")
    assert_correct(stale_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
