import os
from pathlib import Path

import pytest


@pytest.fixture
def bench_binary():
    default_directory = Path(__file__).resolve().parent.parent / "build" / "release"
    return Path(os.environ.get("ARENAFS_BUILD_DIRECTORY", default_directory)) / "arenafs-bench"
