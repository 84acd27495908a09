"""Random changes through two mounts. Full copies check snapshots, diffs, restores and the trash."""

import errno
import os
import random
import shutil
from pathlib import Path
from typing import Any

import pytest
from shot_trees import ACL, copy_tree

NAMES = "abcde"
# Random paths are often absent, of another type, or inside each other.
EXPECTED_ERRNOS = {errno.ENOENT, errno.EEXIST, errno.ENOTDIR, errno.EISDIR, errno.ENOTEMPTY,
                   errno.EINVAL, errno.EPERM, errno.ELOOP, errno.EACCES}
LINK_COUNT_INDEX = 3
TIME_INDEX = 4


def change_random_path(generator: random.Random, root: Path) -> None:
    def choose_path() -> Path:
        top = root / generator.choice(("show", "show", "show", "outside"))
        directories = [top, *sorted(path for path in top.rglob("*") if path.is_dir())]
        return generator.choice(directories) / generator.choice(NAMES)

    def overwrite_range() -> None:
        with open(path, "r+b") as file:
            for _ in range(generator.choice((1, 1, 40))):
                file.seek(generator.randrange(300_000))
                file.write(generator.randbytes(generator.choice((1, 100, 70_000))))

    path, other_path = choose_path(), choose_path()
    data = generator.randbytes(generator.choice((0, 10, 5000, 200_000)))
    change = generator.choice((
        path.mkdir, path.unlink, overwrite_range, overwrite_range,
        *3 * [lambda: path.write_bytes(data), lambda: path.rename(other_path)],
        lambda: os.truncate(path, len(data)),
        lambda: os.link(path, other_path, follow_symlinks=False),
        lambda: path.symlink_to("absent/target"),
        lambda: path.chmod(generator.randrange(0o10000)),
        lambda: os.lchown(path, generator.randrange(3), generator.randrange(3)),
        lambda: os.setxattr(path, "user.tag", data[:20]),
        lambda: os.setxattr(path, "system.posix_acl_access", ACL),
        lambda: os.setxattr(path, "system.posix_acl_default", ACL),
        lambda: path.is_dir() and generator.random() < 0.3 and shutil.rmtree(path)))
    try:
        change()
    except OSError as error:
        if error.errno not in EXPECTED_ERRNOS:
            raise


def omit_field(tree: dict[str, tuple[Any, ...]], index: int) -> dict[str, tuple[Any, ...]]:
    return {path: fields[:index] + fields[index + 1:] for path, fields in tree.items()}


@pytest.mark.parametrize("seed", [0, *(pytest.param(seed, marks=pytest.mark.long)
                                       for seed in range(1, 9))])
def test_random_trees_equal_their_copies(default_cluster: Any, seed: int) -> None:
    cluster = default_cluster
    generator = random.Random(seed)
    roots = cluster.get_mount_paths()
    show = roots[0] / "show"
    for name in ("show", "outside"):
        (roots[0] / name).mkdir()
    copies = {}
    for name in map(str, range(4 if seed == 0 else 20)):
        for _ in range(100):
            change_random_path(generator, generator.choice(roots))
        copies[name] = copy_tree(show)
        cluster.run_command("snapshot", "create", show, name)
        old_name = generator.choice(sorted(copies))
        old, new = copies[old_name], copies[name]
        # The diff also has the paths whose change time or inode differs.
        changes = cluster.run_json_command("snapshot", "diff", show, old_name, name)
        assert {change["path"] for change in changes} >= {
            path for path in old | new if old.get(path) != new.get(path)}

        # Links from outside the tree are not restored.
        expected = omit_field(old, LINK_COUNT_INDEX)
        cluster.run_command("snapshot", "clone", show, old_name, "/clone")
        clone = copy_tree(roots[1] / "clone")
        assert omit_field(clone, LINK_COUNT_INDEX) == expected
        shutil.rmtree(roots[0] / "clone")
        cluster.run_command("trash", "restore", "/clone")
        restored = copy_tree(roots[1] / "clone")
        assert omit_field(restored, TIME_INDEX) == omit_field(clone, TIME_INDEX)
        shutil.rmtree(roots[1] / "clone")
        cluster.run_command("trash", "purge", "/clone")
        if generator.random() < 0.5:
            cluster.run_command("snapshot", "restore", show, old_name)
            assert omit_field(copy_tree(roots[1] / "show"), LINK_COUNT_INDEX) == expected
        if generator.random() < 0.3:
            cluster.run_command("snapshot", "delete", show, old_name)
            del copies[old_name]
    for name, expected in copies.items():
        assert copy_tree(roots[1] / "show/.snapshots" / name) == expected
    cluster.assert_clean_fsck()
