"""RENAME_WHITEOUT, and an overlay whose upper directory is on arenafs."""

import os
import stat
import subprocess

from system_calls import rename_with_flags, requires_root

RENAME_WHITEOUT = 4
OVERLAY_SCRIPT = """
mount -t overlay overlay -o "lowerdir=$1,upperdir=$2/upper,workdir=$2/work" "$3"
cd "$3"
echo changed >>kept
mv moved renamed
rm deleted
rm -r directory
mkdir directory
find . -type f | sort | xargs cat
"""
# A whiteout replaces the first name of one file, and that of the other loses its directory.
LINK_SCRIPT = """
mount -t overlay overlay -o "lowerdir=$1,upperdir=$2/upper,workdir=$2/work" "$3"
cd "$3"
mkdir stage
echo new >stage/first
ln stage/first second
ln library link
cat link second
rm -r library stage
cat link second
test ! -e library
test ! -e stage/first
rm link second
chown 1:1 tool
stat -c %a tool
"""


@requires_root
def test_rename_leaves_whiteout(paths):
    paths[0].write_bytes(b"data")
    assert paths[1].read_bytes() == b"data"
    rename_with_flags(paths[0], paths[0].with_name("target"), RENAME_WHITEOUT)
    for path in paths[:2]:
        whiteout = path.lstat()
        assert (whiteout.st_mode, whiteout.st_rdev, whiteout.st_nlink) == (stat.S_IFCHR, 0, 1)
        assert path.with_name("target").read_bytes() == b"data"


@requires_root
def test_overlay_with_upper_directory(paths, tmp_path):
    lower, merged = tmp_path / "lower", tmp_path / "merged"
    for directory in (lower / "directory", merged, paths[0] / "upper", paths[0] / "work"):
        directory.mkdir(parents=True)
    for name in ("kept", "moved", "deleted", "directory/hidden"):
        (lower / name).write_text(f"{name}\n")
    output = subprocess.check_output(
        ["unshare", "--mount", "sh", "-ec", OVERLAY_SCRIPT, "sh", lower, paths[0], merged],
        text=True)
    assert output.split() == ["kept", "changed", "moved"]
    for name in ("moved", "deleted"):
        assert stat.S_ISCHR(os.lstat(paths[1] / "upper" / name).st_mode)


@requires_root
def test_overlay_keeps_links_and_still_clears_privileges(paths, tmp_path):
    lower, merged = tmp_path / "lower", tmp_path / "merged"
    for directory in (lower, merged, paths[0] / "upper", paths[0] / "work"):
        directory.mkdir(parents=True)
    for name in ("library", "tool"):
        (lower / name).write_text(f"{name}\n")
    (lower / "tool").chmod(0o4755)
    output = subprocess.check_output(
        ["unshare", "--mount", "sh", "-ec", LINK_SCRIPT, "sh", lower, paths[0], merged], text=True)
    assert output.split() == ["library", "new", "library", "new", "755"]
    assert sorted(os.listdir(paths[1] / "upper")) == ["library", "tool"]
