"""`du --depth`, `--sort` and `--by user`."""

import json
import os

import pytest
from harness import expect_failure, run_arenafs

# More than one page of the store's listing.
MANY_FILE_COUNT = 1100


@pytest.fixture
def show(cluster):
    root = cluster.get_mount_path(0) / "show"
    for name, size in {"a/small": 10, "b/deep/er/large": 5000, "b/medium": 300, "top": 1}.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_bytes(bytes(size))
    (root / "link").symlink_to("b")
    return root


@pytest.mark.parametrize("uses_store", [False, True])
def test_depth_and_order(cluster, show, uses_store):
    def list_usage(*options):
        options += ("--config", cluster.config_path) if uses_store else ()
        return [(os.path.relpath(row["path"], show), row["used_bytes"])
                for row in json.loads(run_arenafs("du", show, "--json", *options).stdout)]

    assert list_usage("--depth", 1) == [(".", 5311), ("a", 10), ("b", 5300)]
    assert list_usage("--depth", 2, "--sort", "size") == [
        (".", 5311), ("b", 5300), ("b/deep", 5000), ("a", 10)]


@pytest.mark.skipif(os.geteuid() != 0, reason="changes owners")
def test_totals_by_user(cluster, show):
    os.chown(show / "b/deep/er/large", 54321, -1)
    os.link(show / "b/deep/er/large", show / "a/second-name")
    os.link(show / "b/deep/er/large", show / "b/deep/er/third-name")
    for index in range(MANY_FILE_COUNT):
        os.mkfifo(show / "a" / str(index))
    assert cluster.run_json_command("du", "/show", "--by", "user") == [
        {"user": "54321", "uid": 54321, "used_bytes": 5000, "file_count": 1, "directory_count": 0},
        {"user": "root", "uid": 0, "used_bytes": 311, "file_count": 4 + MANY_FILE_COUNT,
         "directory_count": 4}]
    expect_failure("du", show, "--by", "user", message="--by requires --config")
