"""Calls that use the kernel's size or owner without a request, after another mount's change."""

import os
import time
from pathlib import Path

import pytest
from system_calls import open_descriptor, repeat_in_background, requires_root, switch_user

pytestmark = requires_root

ROUND_COUNT = 20


def send_byte(descriptor: int, offset: int) -> bytes:
    reader, writer = os.pipe()
    with open(reader, "rb") as output:
        os.sendfile(writer, descriptor, offset, 1)
        os.close(writer)
        return output.read()


@pytest.mark.parametrize("operation", ["append", "truncate"])
def test_sendfile_reads_above_the_old_size(paths: list[Path], operation: str) -> None:
    paths[1].write_bytes(b"x")
    with open_descriptor(paths[0], os.O_RDONLY) as descriptor:
        # The mount must keep its cache lease without any call.
        time.sleep(1.5)
        for offset in range(1, ROUND_COUNT):
            if operation == "append":
                with paths[1].open("ab") as file:
                    file.write(b"x")
            else:
                os.truncate(paths[1], offset + 1)
            assert send_byte(descriptor, offset) == (b"x" if operation == "append" else b"\0")


def test_extension_beside_page_loads(paths: list[Path]) -> None:
    paths[1].write_bytes(b"x")
    with open_descriptor(paths[0], os.O_RDONLY) as descriptor:
        with repeat_in_background(lambda _: send_byte(descriptor, 0)):
            for offset in range(1, ROUND_COUNT):
                with paths[1].open("ab") as file:
                    file.write(b"x")
                assert send_byte(descriptor, offset) == b"x"


@pytest.mark.parametrize("is_directory", [False, True])
def test_new_owner_can_change_the_mode(paths: list[Path], is_directory: bool) -> None:
    if is_directory:
        paths[1].mkdir()
    else:
        paths[1].write_bytes(b"data")
    with open_descriptor(paths[0], os.O_RDONLY) as descriptor:
        time.sleep(1.5)
        for uid in range(1000, 1000 + ROUND_COUNT):
            os.chown(paths[1], uid, uid)
            with switch_user(uid, [uid]):
                os.fchmod(descriptor, 0o2755)
            assert paths[1].stat().st_mode & 0o7777 == 0o2755
