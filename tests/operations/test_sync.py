"""`sync`: the copy of a local tree into the volume."""

import hashlib
import json
import os
import random
import signal
import stat
import subprocess
import time

import pytest

from administration import expect_refusal
from harness import ARENAFS, TIMEOUT_SECONDS, wait_until

MIB = 1 << 20
# cap_net_raw+ep, which a write or a change of the owner would remove.
CAPABILITY = bytes.fromhex("0100000200200000000000000000000000000000")


def describe_tree(root, name_filter=lambda name: True):
    """Returns everything that a copy must keep, by relative path."""
    paths = sorted(path for path in [root, *root.rglob("*")] if name_filter(path.name))
    first_links = {}
    description = {}
    for path in paths:
        status = path.lstat()
        name = str(path.relative_to(root))
        content = None
        if stat.S_ISREG(status.st_mode):
            content = hashlib.sha256(path.read_bytes()).hexdigest()
        elif stat.S_ISLNK(status.st_mode):
            content = os.readlink(path)
        attributes = {key: os.getxattr(path, key, follow_symlinks=False)
                      for key in os.listxattr(path, follow_symlinks=False)}
        description[name] = (content, status.st_mode, status.st_uid, status.st_gid, status.st_rdev,
                             status.st_mtime_ns, attributes,
                             first_links.setdefault(status.st_ino, name))
    return description


def write_sparse_file(path, size, offsets):
    with open(path, "wb") as file:
        file.truncate(size)
        for offset in offsets:
            os.pwrite(file.fileno(), os.urandom(4096), offset)


@pytest.fixture
def source(scratch_directory):
    root = scratch_directory / "source"
    (root / "shot/empty").mkdir(parents=True)
    (root / "shot/frame").write_bytes(os.urandom(3 * MIB + 1))
    (root / "shot/program").write_bytes(b"program")
    (root / os.fsdecode(b"\xff\n" + b"n" * 253)).touch()
    write_sparse_file(root / "sparse", 32 * MIB, [MIB, 20 * MIB])
    write_sparse_file(root / "hole", MIB, [])
    (root / "symlink").symlink_to("/absent")
    os.mkfifo(root / "fifo")
    os.mknod(root / "socket", stat.S_IFSOCK | 0o640)
    for name in ("link", "shot/link"):
        os.link(root / "shot/frame", root / name)
    for index, path in enumerate([root, *root.rglob("*")]):
        os.chown(path, 1000 + index, 2000 + index, follow_symlinks=False)
    os.chmod(root / "shot/program", 0o6755)
    os.setxattr(root / "shot/program", "security.capability", CAPABILITY)
    os.setxattr(root / "shot/frame", "user.note", b"\0final")
    os.setxattr(root / "symlink", "trusted.note", b"", follow_symlinks=False)
    subprocess.run(["setfacl", "-m", "u:7:rw", root / "sparse"], check=True)
    subprocess.run(["setfacl", "-m", "g:8:rx,d:u:9:rwx", root / "shot"], check=True)
    os.utime(root / "shot/frame", ns=(123_456_789, -987_654_321))
    return root


def get_counts(report):
    return [report[key] for key in ("copied", "updated", "unchanged", "failed")]


def test_copy_keeps_attributes_links_and_holes(cluster, source):
    show = cluster.get_mount_path(0) / "show"
    # The copies must inherit neither the group nor the ACL.
    show.mkdir()
    os.chmod(show, 0o2775)
    subprocess.run(["setfacl", "-m", "d:u:5:rwx", show], check=True)
    report = cluster.run_json_command("sync", source, show / "copy", "--verify")
    assert (show / "copy/shot/frame").stat().st_atime_ns == 123_456_789
    expected = describe_tree(source)
    assert describe_tree(show / "copy") == expected
    assert report["is_complete"] and get_counts(report) == [len(expected), 0, 0, 0]
    assert report["copied_bytes"] == report["verified_bytes"] == 3 * MIB + 1 + 7 + 2 * 4096
    assert [(show / "copy" / name).stat().st_blocks for name in ("sparse", "hole")] == [16, 0]

    report = cluster.run_json_command("sync", source, "/show/copy")
    assert get_counts(report) == [0, 0, len(expected), 0]


def test_second_run_copies_changes_and_deletes_nothing(cluster, source):
    copy = cluster.get_mount_path(0) / "copy"
    cluster.run_command("sync", source, copy)
    (copy / "extra").write_bytes(b"extra")
    (source / "link").write_bytes(b"rendered again")
    os.chmod(source / "hole", 0o400)
    os.removexattr(source / "shot/program", "security.capability")
    (source / "fifo").unlink()
    (source / "fifo").symlink_to("hole")
    with open(copy / "link", "rb") as old_frame:
        report = cluster.run_json_command("sync", source, copy)
        assert len(old_frame.read()) == 3 * MIB + 1
    assert describe_tree(copy, lambda name: name != "extra") == describe_tree(source)
    assert (copy / "extra").read_bytes() == b"extra"
    assert (report["copied"], report["copied_bytes"]) == (4, len(b"rendered again"))


def test_hard_links_that_the_source_has_separated_are_separated(cluster, source):
    copy = cluster.get_mount_path(0) / "copy"
    cluster.run_command("sync", source, copy)
    subprocess.run(["cp", "-a", "--remove-destination", source / "shot/frame", source / "new"],
                   check=True)
    (source / "new").chmod(0o600)
    (source / "new").rename(source / "link")
    cluster.run_command("sync", source, copy)
    assert describe_tree(copy) == describe_tree(source)


def test_commands_that_start_together_do_not_fence_each_other(cluster, source):
    # Each command waits for the leader, so all of them see the same members.
    leader = cluster.get_leader()
    cluster.pause(leader)
    processes = [cluster.start_child(ARENAFS, "sync", source / "shot", f"/{index}", "--config",
                                     cluster.config_path) for index in range(12)]
    time.sleep(0.2)
    cluster.resume(leader)
    assert [process.wait(TIMEOUT_SECONDS) for process in processes] == [0] * len(processes)
    status = cluster.get_status()
    assert status["fence_count"] == 0
    assert not [member for member in status["members"] if member["name"].startswith("sync-")]


@pytest.mark.parametrize("offset", [MIB, 10 * MIB, 32 * MIB - 4])
def test_verification_replaces_other_data_with_equal_size_and_time(cluster, source, offset):
    copy = cluster.get_mount_path(0) / "copy"
    cluster.run_command("sync", source, copy)
    with open(copy / "sparse", "r+b") as file:
        os.pwrite(file.fileno(), b"flaw", offset)
    os.utime(copy / "sparse", ns=(0, (source / "sparse").stat().st_mtime_ns))
    assert cluster.run_json_command("sync", source, copy)["copied"] == 0
    report = cluster.run_json_command("sync", source, copy, "--verify")
    assert (report["mismatches"], report["copied"]) == (1, 1)
    assert describe_tree(copy) == describe_tree(source)


def rewrite_files(source):
    """Returns the digests by relative path."""
    digests = {}
    for index in range(1500):
        path = source / f"{index % 30}/{index}"
        path.parent.mkdir(exist_ok=True)
        data = os.urandom(random.randrange(1, 2 * MIB if index % 50 == 0 else 4096))
        path.write_bytes(data)
        digests[str(path.relative_to(source))] = hashlib.sha256(data).hexdigest()
        if index % 10 == 0 and not path.with_suffix(".link").exists():
            os.link(path, path.with_suffix(".link"))
    return digests


def test_interrupted_copy_resumes_and_loses_nothing(start_cluster, source):
    cluster = start_cluster(size="4G", arena_size="8M")
    copy = cluster.get_mount_path(0) / "copy"
    old_digests = {}
    # The second pass replaces the files of the first.
    for _ in range(2):
        digests = rewrite_files(source)
        for round_index, signal_number in enumerate([signal.SIGKILL, signal.SIGTERM] * 2):
            process = cluster.start_child(
                ARENAFS, "sync", source, "/copy", "--config", cluster.config_path,
                stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            time.sleep(random.uniform(0.02, 0.3))
            if round_index == 2:
                name = random.choice([cluster.get_leader(), "block-0", "block-1"])
                cluster.kill(name)
                cluster.start_process(name)
            process.send_signal(signal_number)
            process.wait()
        for name, digest in digests.items():
            path = copy / name
            if old_digests or (path.exists() and stat.S_IMODE(path.stat().st_mode) != 0):
                actual_digest = hashlib.sha256(path.read_bytes()).hexdigest()
                assert actual_digest in (digest, old_digests.get(name)), name
        cluster.run_command("sync", source, copy)
        assert describe_tree(copy) == describe_tree(source)
        old_digests = digests
    cluster.run_command("fsck")


def test_copy_by_several_members_counts_every_byte(start_cluster, source):
    cluster = start_cluster(size="4G", arena_size="8M")
    rewrite_files(source)
    copy = cluster.get_mount_path(0) / "copy"
    report = cluster.run_json_command("sync", source, copy, "--verify")
    assert describe_tree(copy) == describe_tree(source)
    assert report["copied_bytes"] == report["verified_bytes"] == sum(
        {status.st_ino: min(status.st_size, status.st_blocks * 512)
         for status in map(os.lstat, source.rglob("*")) if stat.S_ISREG(status.st_mode)}.values())
    assert cluster.get_events() == []


def test_stalled_source_does_not_end_the_membership(cluster, source):
    for index in range(3000):
        (source / str(index)).write_text(str(index))
    cluster.run_command("sync", source, "/stalled")
    stalled_source, copy = cluster.get_mount_path(0) / "stalled", cluster.get_mount_path(1) / "copy"
    process = cluster.start_child(ARENAFS, "sync", stalled_source, "/copy", "--config",
                                  cluster.config_path, stderr=subprocess.DEVNULL)
    wait_until(lambda: copy.exists() and os.listdir(copy), "the copy has begun")
    cluster.pause("mount-0")
    wait_until(cluster.get_events, "a member is fenced")
    # Both members would have sent their last renewal within this time.
    time.sleep(2.5)
    cluster.resume("mount-0")
    # The fence of the source can fail entries.
    process.wait(TIMEOUT_SECONDS)
    assert {event["member"] for event in cluster.get_events()} == {"mount-0"}
    cluster.run_command("sync", source, "/copy")
    assert describe_tree(copy) == describe_tree(source)


def test_failed_entries_are_named_and_the_others_copied(cluster, source):
    copy = cluster.get_mount_path(0) / "copy"
    (copy / "hole").mkdir(parents=True)
    (copy / "shot").symlink_to("hole")
    result = cluster.run_command("sync", source, copy, "--json", check=False)
    assert result.returncode == 1 and not json.loads(result.stdout)["is_complete"]
    assert '"hole": only the destination is a directory' in result.stderr
    assert '"shot": only the source is a directory' in result.stderr
    assert "2 entries failed" in result.stderr
    assert os.listdir(copy / "hole") == []
    assert (copy / "sparse").read_bytes() == (source / "sparse").read_bytes()


def test_full_quota_leaves_no_partial_file(cluster, source):
    copy = cluster.get_mount_path(0) / "copy"
    copy.mkdir()
    cluster.run_command("quota", "set", copy, "--bytes", "2M")
    expect_refusal(cluster, "sync", source, copy, message="quota")
    assert not (copy / "link").exists() and not (copy / "shot/frame").exists()


def test_bad_paths_are_refused(cluster, source):
    mount = cluster.get_mount_path(0)
    (mount / "show").mkdir()
    (mount / "file").touch()
    for arguments, message in [
        ((source / "absent", "/copy"), "No such file or directory"),
        ((source / "hole", "/copy"), "Not a directory"),
        ((source, "/absent/copy"), '"/absent/"'),
        ((source, mount / "file"), "directory"),
        ((mount / "show", mount / "show"), "into itself"),
    ]:
        expect_refusal(cluster, "sync", *arguments, message=message)
    (mount / "show/inner").mkdir()
    expect_refusal(cluster, "sync", mount / "show", "/show/inner", message="into itself")
    assert sorted(os.listdir(mount)) == ["file", "show"]
    assert os.listdir(mount / "show/inner") == []


def test_update_does_not_change_a_link_that_the_source_lacks(cluster, source):
    copy = cluster.get_mount_path(0) / "copy"
    cluster.run_command("sync", source, copy)
    other_path = copy.with_name("other")
    os.link(copy / "shot/program", other_path)
    (source / "shot/program").chmod(0o600)
    cluster.run_command("sync", source, copy)
    assert describe_tree(copy) == describe_tree(source)
    assert stat.S_IMODE(other_path.stat().st_mode) == 0o6755


def test_access_time_that_alone_differs_is_updated(cluster, source):
    copy = cluster.get_mount_path(0) / "copy"
    cluster.run_command("sync", source, copy)
    os.utime(source / "hole", ns=(123, (source / "hole").stat().st_mtime_ns))
    cluster.run_command("sync", source, copy)
    assert (copy / "hole").stat().st_atime_ns == 123
