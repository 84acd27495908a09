from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from lun_writers import BLOCK_SIZE, Writer, Writers


@pytest.fixture
def start_writer(scratch_directory: Path) -> Iterator[Callable[..., Writer]]:
    with Writers(scratch_directory) as writers:
        yield writers.start_writer


@pytest.fixture
def lun_path(scratch_directory: Path) -> Path:
    path = scratch_directory / "lun.img"
    path.write_bytes(bytes(4 * BLOCK_SIZE))
    return path
