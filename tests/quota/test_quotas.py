"""Directory quotas and `arenafs du`, through real mounts."""

import errno
import json
import mmap
import os
import random
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from harness import SMALL_FARM, expect_failure, run_arenafs, wait_until

KIB = 1 << 10
MIB = 1 << 20
# The uncommitted data of one file, and one further write.
MAX_OVERSHOOT_PER_FILE = 49 * MIB


@contextmanager
def expect_edquot():
    with pytest.raises(OSError) as error:
        yield
    assert error.value.errno == errno.EDQUOT


def run_quota(cluster, *arguments):
    return json.loads(cluster.run_command("quota", *arguments, "--json").stdout)


def get_usage(path):
    return json.loads(run_arenafs("du", path, "--json").stdout)[0]


def create_directory(cluster, name, *limits):
    """Returns the path of the new directory on each mount."""
    (cluster.get_mount_path(0) / name).mkdir(parents=True)
    if limits:
        run_quota(cluster, "set", f"/{name}", *limits)
    return [path / name for path in cluster.get_mount_paths()]


def write_until_edquot(path, block):
    """Returns the bytes that write(2) has accepted. The close must fail too."""
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    accepted_count = 0
    with expect_edquot():
        while True:
            accepted_count += os.write(descriptor, block)
    with expect_edquot():
        os.close(descriptor)
    return accepted_count


def test_write_reports_edquot_at_the_limit_and_keeps_accepted_data(cluster):
    local, remote = create_directory(cluster, "show", "--bytes", "3MiB")
    block = random.Random(1).randbytes(64 * KIB)
    assert write_until_edquot(local / "frame", block) == 3 * MIB
    assert (remote / "frame").read_bytes() == block * 48
    assert write_until_edquot(remote / "next", b"x") == 0
    wait_until(lambda: {event.get("path") for event in cluster.get_events()}
               == {"/show/frame", "/show/next"}, "the failed closes were recorded")

    run_quota(cluster, "set", local, "--bytes", "1MiB")
    with open(remote / "frame", "r+b") as frame:
        frame.write(b"y" * 2 * MIB)
    with open(local / "waiting", "wb", buffering=0) as waiting:
        os.truncate(remote / "frame", 512 * KIB)
        waiting.write(bytes(512 * KIB))
    assert get_usage(local)["used_bytes"] == MIB
    (remote / "frame").unlink()
    assert write_until_edquot(local / "again", block) == 512 * KIB


def test_unlinked_files_take_room_only_while_they_are_open(cluster):
    local, remote = create_directory(cluster, "show", "--bytes", "2MiB")
    block = bytes(64 * KIB)
    with open(os.open(local, os.O_TMPFILE | os.O_WRONLY), "wb") as unnamed:
        unnamed.write(bytes(MIB))
        os.fsync(unnamed.fileno())
        assert write_until_edquot(remote / "frame", block) == MIB
        with open(local / "frame", "rb"):
            (remote / "frame").unlink()
            assert write_until_edquot(remote / "frame", block) == 0
    assert write_until_edquot(remote / "frame", block) == 2 * MIB

    (local / "empty").touch()
    (local / "empty").rename(local / "frame")
    assert write_until_edquot(remote / "frame", block) == 2 * MIB
    (local.parent / "outside").write_bytes(bytes(2 * MIB))
    (local / "frame").unlink()
    with open(local.parent / "outside", "rb") as source, open(local / "copy", "wb") as target:
        assert os.copy_file_range(source.fileno(), target.fileno(), 2 * MIB) == 2 * MIB


def test_concurrent_writers_stay_within_the_overshoot_bound(cluster):
    directories = create_directory(cluster, "show", "--bytes", "200MiB")
    paths = [directory / f"{mount_index}-{index}"
             for mount_index, directory in enumerate(directories) for index in range(2)]
    with ThreadPoolExecutor(len(paths)) as executor:
        counts = list(executor.map(write_until_edquot, paths, [bytes(MIB)] * len(paths)))
    wait_until(lambda: get_usage(directories[0])["used_bytes"] == sum(counts),
               "the accepted data was committed")
    assert [path.stat().st_size for path in paths] == counts
    assert 200 * MIB <= sum(counts) <= 200 * MIB + len(paths) * MAX_OVERSHOOT_PER_FILE


def test_open_file_obeys_a_new_quota_and_a_rename(cluster):
    free, _ = create_directory(cluster, "free")
    limited, _ = create_directory(cluster, "limited", "--bytes", "1MiB")
    changes = {"a": lambda: (free / "a").rename(limited / "a"),
               "b": lambda: run_quota(cluster, "set", free, "--bytes", 0)}
    for name, change in changes.items():
        with open(free / name, "wb", buffering=0) as file:
            file.write(b"x")
            change()
            path = f"/proc/self/fd/{file.fileno()}"
            assert write_until_edquot(path, bytes(MIB)) <= MAX_OVERSHOOT_PER_FILE


def test_msync_and_close_report_refused_pages(cluster):
    local, _ = create_directory(cluster, "show", "--bytes", "64KiB")
    with expect_edquot(), open(local / "mapped", "w+b") as file:
        file.truncate(MIB)
        with mmap.mmap(file.fileno(), MIB) as mapping:
            mapping[:] = b"x" * MIB
            with pytest.raises(OSError) as error:
                mapping.flush()
    assert error.value.errno in (errno.EDQUOT, errno.EIO)
    assert get_usage(local)["used_bytes"] <= 64 * KIB


def test_nested_inode_limits_renames_and_copies(cluster):
    show, _ = create_directory(cluster, "show", "--inodes", 4, "--bytes", "1MiB")
    shot, remote_shot = create_directory(cluster, "show/shot", "--inodes", 2)
    outside = cluster.get_mount_path(0) / "outside"
    outside.write_bytes(bytes(600 * KIB))
    (shot / "a").symlink_to("target")
    subprocess.run(["cp", outside, shot / "b"], check=True)
    for create in (os.mkdir, os.mkfifo, lambda path: open(path, "w")):
        with expect_edquot():
            create(remote_shot / "c")
    with expect_edquot():
        outside.rename(show / "outside")
    with open(outside, "rb") as source, open(show / "copy", "wb") as target, expect_edquot():
        os.copy_file_range(source.fileno(), target.fileno(), MIB)
    with expect_edquot():
        (show / "fifth").touch()
    with expect_edquot():
        os.link(outside, show / "link")
    os.link(shot / "b", show / "link")
    (show / "link").unlink()
    (shot / "b").rename(show / "b")
    os.truncate(show / "copy", 1 << 40)
    assert [(quota["path"], quota["inode_count"], quota["used_bytes"])
            for quota in run_quota(cluster, "show", remote_shot)] == [
        ("/show/shot", 1, 0), ("/show", 4, 600 * KIB)]


def test_df_shows_the_tightest_limits(cluster):
    create_directory(cluster, "show", "--bytes", "8MiB", "--inodes", 100)
    _, shot = create_directory(cluster, "show/shot", "--bytes", "100GiB", "--inodes", 10)
    (shot / "frame").write_bytes(bytes(2 * MIB))
    for path in (shot, shot / "frame"):
        status = os.statvfs(path)
        assert (status.f_blocks * status.f_frsize, status.f_bavail * status.f_frsize,
                status.f_files, status.f_ffree) == (8 * MIB, 6 * MIB, 10, 9)
    output = subprocess.check_output(["df", "-B1", "--output=size,used", shot], text=True)
    assert output.split()[2:] == [str(8 * MIB), str(2 * MIB)]

    run_quota(cluster, "remove", "/show", "--bytes")
    volume, status = os.statvfs(cluster.get_mount_path(0)), os.statvfs(shot)
    assert status.f_blocks * status.f_frsize == 100 << 30
    assert status.f_bavail == volume.f_bavail < volume.f_blocks < status.f_blocks


def test_commands_and_bad_input(cluster):
    name = os.fsdecode(b"sh\xffow\n")
    local, _ = create_directory(cluster, name)
    (local / "file").write_bytes(b"12345")
    (cluster.get_mount_path(0) / "latest").symlink_to(name)
    run_quota(cluster, "set", "/latest", "--bytes", "2TB")
    expected = {"path": "/sh\ufffdow\n", "path_base64": "L3No/293Cg==", "used_bytes": 5,
                "byte_limit": 2 * 10**12, "inode_count": 1, "inode_limit": 10, "file_count": 1,
                "directory_count": 0, "snapshot_count": 0, "snapshot_bytes": 0}
    assert run_quota(cluster, "set", local, "--inodes", "010") == [expected]
    for arguments, message in (
            (("set", local), "required"), (("set", local, "--inodes", "-1"), "integer"),
            (("set", local, "--bytes", "much"), "--bytes"),
            (("set", local / "file", "--inodes", 1), "directory"),
            (("show", "/absent"), "/absent"), (("remove", "/"), "has no quota")):
        expect_failure("quota", *arguments, "--config", cluster.config_path, message=message)
    expect_failure("du", cluster.directory, message="not in a mount of arenafs")
    result = run_arenafs("du", local / "absent", local / "file", check=False)
    assert result.returncode == 1 and "No such file" in result.stderr and "5 B" in result.stdout
    assert os.listxattr(local) == []

    cluster.stop()
    cluster.start()
    assert run_quota(cluster, "list") == [expected]
    assert len(cluster.run_command("quota", "list").stdout.splitlines()) == 2
    assert run_quota(cluster, "remove", local) == [
        expected | {"byte_limit": None, "inode_limit": None}]
    assert run_quota(cluster, "list") == []


@pytest.mark.skipif(os.geteuid() != 0, reason="changes the user")
def test_path_in_a_mount_of_another_volume_is_refused(cluster, create_cluster):
    other_cluster = create_cluster("other")
    other_cluster.start(mounts=1, size="64M")
    path, other_path = (create_directory(owner, "show")[0] for owner in (cluster, other_cluster))
    (path / "link").symlink_to(other_path)
    message = f"is a mount of \"arenafs:{other_cluster.load_config()['volume_id']}\""
    for argument in (other_path, f"{path}/link/"):
        for command in (["quota", "set", argument, "--inodes", 0], ["info", argument]):
            expect_failure(*command, "--config", cluster.config_path, message=message)
    assert run_quota(cluster, "list") == []


def test_totals_need_only_read_permission(cluster):
    local, _ = create_directory(cluster, "show")
    # The user may be unable to reach the build directory, so this makes the call of `du`.
    script = "import os, sys; os.getxattr(sys.argv[1], 'arenafs.usage')"
    for mode, is_denied in ((0o755, False), (0o711, True)):
        local.chmod(mode)
        result = subprocess.run(["/usr/bin/python3", "-c", script, local], user=1234, cwd="/",
                                capture_output=True, text=True)
        assert (result.returncode != 0, "Permission denied" in result.stderr) == (is_denied,) * 2


def test_du_equals_a_scan_after_the_main_job(cluster):
    run_quota(cluster, "set", "/", "--bytes", "1GiB", "--inodes", 100000)
    manifest_path = cluster.directory / "manifest"
    cluster.run_bench("farm", "--duration", 1, "--manifest", manifest_path, *SMALL_FARM)
    root = cluster.get_mount_path(1)
    totals = {}
    for parent, directory_names, file_names in os.walk(root, topdown=False):
        paths = [os.path.join(parent, name) for name in directory_names + file_names]
        parts = [(totals[path][0], totals[path][1] + 1) if path in totals
                 else (0 if os.path.islink(path) else os.path.getsize(path), 1) for path in paths]
        totals[parent] = (sum(part[0] for part in parts), sum(part[1] for part in parts))
    assert totals[str(root)][0] > MIB
    assert {usage["path"]: (usage["used_bytes"], usage["inode_count"])
            for usage in json.loads(run_arenafs("du", *totals, "--json").stdout)} == totals
    from_store = json.loads(cluster.run_command("du", "/", "--json").stdout)
    assert from_store == [get_usage(root) | {"path": "/"}]
    cluster.run_command("fsck")
