"""Programs on A notice no `mount --takeover`."""

import ctypes
import errno
import fcntl
import mmap
import os
import re
import shutil
import signal
import socket
import stat
import struct
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import pytest

import file_agent
import preload_write_agent
from event_counts import read_event_count
from file_agent import FileAgent, generate_data
from harness import (ARENAFS, TIMEOUT_SECONDS, Cluster, expect_failure, get_process_state,
                     list_mount_points, wait_until)
from system_calls import (PAGE_SIZE, UNPRIVILEGED_ID, call_libc, expect_errno, link_descriptor,
                          open_descriptor, requires_root, switch_user, try_lock, wait_for_reclaim)
from takeovers import pause_successor_before_token, start_takeover, take_over

pytestmark = requires_root

AT_EMPTY_PATH, AT_STATX_DONT_SYNC, STATX_SIZE = 0x1000, 0x4000, 0x200
WAITER_SCRIPT = """
import fcntl, signal, sys
signal.signal(signal.SIGUSR1, lambda *_: sys.exit(3))
file = open(sys.argv[1], "r+b")
getattr(fcntl, sys.argv[2])(file, fcntl.LOCK_EX)
"""


@pytest.fixture(params=["current", "baseline"])
def mounts(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> list[Path]:
    if request.param == "baseline":
        monkeypatch.setenv("ARENAFS_BASELINE_KERNEL", "1")
    return list(request.getfixturevalue("cluster").get_mount_paths())


def read_cached_size(descriptor: int) -> int:
    """Sends no request."""
    status = ctypes.create_string_buffer(256)
    call_libc("statx", descriptor, b"", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, status)
    return int(struct.unpack_from("Q", status, 40)[0])


def test_open_files_keep_working(mounts: list[Path], cluster: Cluster) -> None:
    generation = cluster.get_member("mount-0")["generation"]
    # This process would flush its files whenever it starts a command.
    job = FileAgent(cluster)
    log = job.run_call("open", mounts[0] / "log", os.O_CREAT | os.O_WRONLY | os.O_APPEND)
    unlinked = job.run_call("open", mounts[0] / "unlinked", os.O_CREAT | os.O_RDWR)
    (mounts[1] / "unlinked").unlink()
    for _ in range(3):
        for descriptor in (log, unlinked):
            job.run_call("write_data", descriptor, "text", PAGE_SIZE)
        take_over(cluster)
        wait_for_reclaim(mounts[1])
    expected = generate_data("text", PAGE_SIZE) * 3
    assert Path(f"/proc/{job.run_call('getpid')}/fd/{unlinked}").read_bytes() == expected
    for descriptor in (log, unlinked):
        job.run_call("close", descriptor)
    assert (mounts[1] / "log").read_bytes() == expected
    assert cluster.get_member("mount-0")["generation"] == generation
    wait_until(lambda: cluster.get_status()["inode_count"] == 2, "the unlinked file is reclaimed")
    cluster.run_command("fsck")


def test_file_that_another_mount_resizes_stays_current(mounts: list[Path],
                                                       cluster: Cluster) -> None:
    (mounts[1] / "log").write_bytes(bytes(PAGE_SIZE))
    with open_descriptor(mounts[0] / "log", os.O_RDONLY) as descriptor:
        for size in (10, 20, 5):
            os.truncate(mounts[1] / "log", size)
            assert os.lseek(descriptor, 0, os.SEEK_END) == size
            take_over(cluster)
        assert os.read(descriptor, 1) == b""


def test_remote_appends_reach_the_kernel_during_takeovers(cluster: Cluster) -> None:
    paths = [path / "log" for path in cluster.get_mount_paths()]
    paths[1].write_bytes(b"x")
    with open_descriptor(paths[0], os.O_PATH) as inode:
        job = FileAgent(cluster)
        job.run_call("open", paths[0], os.O_RDONLY)
        # The mount gets its cache lease.
        time.sleep(1.5)
        for _ in range(10):
            takeover = start_takeover(cluster)
            while takeover.poll() is None:
                with paths[1].open("ab") as file:
                    file.write(b"x")
                assert read_cached_size(inode) == paths[1].stat().st_size
            assert takeover.returncode == 0


def test_unnamed_file_can_be_linked(cluster: Cluster) -> None:
    with open_descriptor(cluster.get_mount_path(0), os.O_TMPFILE | os.O_WRONLY) as descriptor:
        os.write(descriptor, b"text")
        take_over(cluster)
        link_descriptor(descriptor, cluster.get_mount_path(0) / "frame")
    assert (cluster.get_mount_path(1) / "frame").read_text() == "text"


def test_preload_library_attaches_again(cluster: Cluster) -> None:
    paths = [path / "frame" for path in cluster.get_mount_paths()]
    job = FileAgent(cluster, (ARENAFS, "run", "--", sys.executable, file_agent.__file__))

    def is_served(size: int) -> bool:
        request_count = read_event_count(cluster, "getattr")
        assert job.run_call("stat", paths[0])[stat.ST_SIZE] == size
        return read_event_count(cluster, "getattr") == request_count

    for size in range(1, 4):
        paths[1].write_bytes(bytes(size))
        wait_until(lambda: cluster.read_log("mount-0").count("serving http://") == size,
                   "the current daemon serves its metrics")
        wait_until(lambda: is_served(size), "the library serves the file")
        take_over(cluster)


def test_library_does_not_read_the_memory_of_a_paused_old_daemon(cluster: Cluster) -> None:
    paths = [path / "frame" for path in cluster.get_mount_paths()]
    paths[1].write_bytes(b"old")
    flag_path = cluster.directory / "is_changed"
    reader, poller = (FileAgent(cluster, (ARENAFS, "run", "--", sys.executable,
                                          file_agent.__file__)) for _ in range(2))
    poller.start_call("poll_status", paths[0], flag_path)
    reader.start_call("poll_data", reader.run_call("open", paths[0], os.O_RDONLY), flag_path)
    wait_until(lambda: read_event_count(cluster, "preload.byte_read") > 0, "the library reads")
    daemon_id = cluster.get_pid("mount-0")
    os.kill(pause_successor_before_token(cluster, daemon_id), signal.SIGCONT)
    paths[1].write_bytes(b"new data")
    flag_path.touch()
    data, status = (job.wait_for_outcome().value for job in (reader, poller))
    os.kill(daemon_id, signal.SIGCONT)
    assert (data, status[stat.ST_SIZE]) == (b"new data".hex(), 8)


def test_writer_with_library_loses_nothing(cluster: Cluster) -> None:
    job = FileAgent(cluster, (ARENAFS, "run", "--", sys.executable, preload_write_agent.__file__))
    descriptor = job.run_call("open", cluster.get_mount_path(0) / "frame", os.O_WRONLY | os.O_CREAT)
    count = 100_000
    for value in range(2):
        job.start_call("write_records", descriptor, value, count)
        take_over(cluster)
        assert job.wait_for_outcome().error_number == 0
    job.run_call("write_records", descriptor, 2, count)
    job.run_call("close", descriptor)
    assert (cluster.get_mount_path(1) / "frame").read_bytes() == b"".join(
        bytes([value]) * preload_write_agent.RECORD_SIZE * count for value in range(3))


def test_directories_keep_working(mounts: list[Path], cluster: Cluster) -> None:
    names = {f"{index:0200}" for index in range(400)}
    (mounts[1] / "old/shot").mkdir(parents=True)
    for name in names:
        (mounts[1] / "old/shot" / name).touch()
    cluster.run_command("snapshot", "create", "/old", "monday")
    job = cluster.start_child("sh", "-c", "read line; /bin/pwd -P; ls | wc -l",
                              cwd=mounts[0] / "old/shot", stdin=subprocess.PIPE,
                              stdout=subprocess.PIPE)
    with (os.scandir(mounts[0] / "old/shot") as stream,
          open_descriptor(mounts[0] / "old/.snapshots/monday/shot", os.O_RDONLY) as snapshot):
        listed_names = [next(stream).name]
        take_over(cluster)
        assert sorted(listed_names + [entry.name for entry in stream]) == sorted(names)
        assert set(os.listdir(snapshot)) == names
    (mounts[1] / "old/shot").rename(mounts[1] / "new")
    assert (mounts[0] / "new").is_dir()
    assert job.communicate("\n", TIMEOUT_SECONDS)[0].split() == [str(mounts[0] / "new"), "400"]


def test_cached_names_do_not_outlast_a_takeover(mounts: list[Path], cluster: Cluster) -> None:
    for index in range(3):
        path = Path(f"{index}/a/b/c")
        (mounts[1] / path).mkdir(parents=True)
        takeover = start_takeover(cluster)
        while takeover.poll() is None:
            assert (mounts[0] / path).exists()
        assert takeover.returncode == 0
        (mounts[1] / path.parent).rename(mounts[1] / f"moved-{index}")
        assert not (mounts[0] / path).exists()


def test_mappings_stay_coherent(mounts: list[Path], cluster: Cluster) -> None:
    for name in ("shared", "written"):
        (mounts[1] / name).write_bytes(bytes(PAGE_SIZE))
    shutil.copy("/bin/cat", mounts[1])
    job = cluster.start_child(mounts[0] / "cat", stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    with (open(mounts[0] / "shared", "rb") as shared_file,
          mmap.mmap(shared_file.fileno(), 0, access=mmap.ACCESS_READ) as shared,
          open(mounts[0] / "written", "r+b") as written_file,
          mmap.mmap(written_file.fileno(), 0) as written):
        for value in range(1, 4):
            assert shared[0] == value - 1
            written[0] = value
            take_over(cluster)
            with open(mounts[1] / "shared", "r+b") as file:
                file.write(bytes([value]))
            assert shared[0] == value
            with open(mounts[1] / "written", "r+b") as file, mmap.mmap(file.fileno(), 0) as other:
                assert other[0] == value
    assert job.communicate("text", TIMEOUT_SECONDS)[0] == "text"


@pytest.mark.parametrize("lock_function", [fcntl.lockf, fcntl.flock])
def test_locks_and_their_waiters_remain(cluster: Cluster,
                                        lock_function: Callable[..., None]) -> None:
    paths = [path / "file" for path in cluster.get_mount_paths()]
    with open(paths[0], "wb") as holder, open(paths[1], "wb") as rival:
        lock_function(holder, fcntl.LOCK_EX)
        waiters = [cluster.start_child(sys.executable, "-c", WAITER_SCRIPT, paths[0],
                                       lock_function.__name__) for _ in range(2)]
        for waiter in waiters:
            stack_path = Path(f"/proc/{waiter.pid}/stack")
            wait_until(lambda: "fuse_setlk" in stack_path.read_text(), "the process waits")
        for _ in range(2):
            take_over(cluster)
            assert not try_lock(lock_function, rival)
        waiters[0].send_signal(signal.SIGUSR1)
        assert waiters[0].wait(TIMEOUT_SECONDS) == 3
        assert waiters[1].poll() is None
        holder.close()
        assert waiters[1].wait(TIMEOUT_SECONDS) == 0
        assert try_lock(lock_function, rival)


def test_container_keeps_its_bind_mount(cluster: Cluster, scratch_directory: Path) -> None:
    source, target = cluster.get_mount_path(0) / "shot", scratch_directory / "target"
    for path in (source, target):
        path.mkdir()
    job = cluster.start_child(
        "unshare", "--mount", "--pid", "--fork", "--kill-child", "sh", "-ec",
        f"mount --bind {source} {target}; umount {source.parent}; echo; read line;"
        f"echo text >{target}/frame", stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert job.stdout and job.stdout.readline() == "\n"
    take_over(cluster)
    job.communicate("\n", TIMEOUT_SECONDS)
    assert (cluster.get_mount_path(1) / "shot/frame").read_text() == "text\n"


def test_fenced_descriptor_stays_fenced(cluster: Cluster) -> None:
    path = cluster.get_mount_path(0) / "frame"
    generation = cluster.get_member("mount-0")["generation"]
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY)
    cluster.run_command("fence", "mount-0")
    wait_until(lambda: cluster.read_log("mount-0").count("joined as") == 2, "A has rejoined")
    take_over(cluster)
    assert cluster.get_member("mount-0")["generation"] > generation
    with expect_errno(errno.EIO):
        os.write(descriptor, b"x")
    with expect_errno(errno.EIO):
        os.close(descriptor)
    path.write_text("again")


@pytest.mark.parametrize("uses_signal", [False, True])
def test_first_process_lasts_as_long_as_the_mount(cluster: Cluster, uses_signal: bool) -> None:
    daemon_ids = [take_over(cluster) for _ in range(3)]
    (cluster.get_mount_path(0) / "frame").write_text("text")
    assert cluster.is_running("mount-0")
    if uses_signal:
        cluster.kill("mount-0", signal_number=signal.SIGTERM)
    else:
        subprocess.run(["umount", cluster.get_mount_path(0)], check=True)
        wait_until(lambda: not cluster.is_running("mount-0"), "the first process has exited")
    assert all(get_process_state(pid) in "XZ" for pid in daemon_ids)
    assert not list_mount_points(cluster.get_mount_path(0))
    assert cluster.get_member("mount-0")["state"] == "left"


def test_old_daemon_continues_after_a_refusal(cluster: Cluster, scratch_directory: Path) -> None:
    mount_path = cluster.get_mount_path(0)
    (mount_path / "shot").mkdir()
    for path, message in [(scratch_directory / "absent", "No such file"),
                          (scratch_directory, "no mount point of arenafs"),
                          (mount_path / "shot", "no mount point of arenafs")]:
        expect_failure("mount", "--takeover", path, message=message)
    expect_failure("mount", "--takeover", "--config", "new.toml", mount_path,
                   message="omit --config")
    text = cluster.config_path.read_text()
    volume_id = cluster.load_config()["volume_id"]
    job = FileAgent(cluster)
    descriptor = job.run_call("open", mount_path / "frame", os.O_CREAT | os.O_WRONLY)
    for new_text, message in [(text + "[unknown]\n", "unknown"),
                              (text.replace(volume_id, "other"), "volume_id=other")]:
        cluster.config_path.write_text(new_text)
        expect_failure("mount", "--takeover", mount_path, message=message)
        job.run_call("write_data", descriptor, "text", PAGE_SIZE)
    cluster.config_path.write_text(text)

    cluster.pause(*cluster.get_names("block-"))
    job.run_call("write_data", descriptor, "text", PAGE_SIZE)
    expect_failure("mount", "--takeover", "--timeout", "2", mount_path,
                   message="within the timeout")
    cluster.resume(*cluster.get_names("block-"))
    take_over(cluster)
    job.run_call("close", descriptor)
    expected = generate_data("text", PAGE_SIZE) * 3
    assert (cluster.get_mount_path(1) / "frame").read_bytes() == expected


def test_daemon_runs_no_program_for_another_user(cluster: Cluster) -> None:
    device = cluster.get_mount_path(0).stat().st_dev
    name = max(re.findall(f"@(arenafs-takeover-{device}-.*)", Path("/proc/net/unix").read_text()))
    with socket.socket(socket.AF_UNIX) as connection:
        with switch_user(UNPRIVILEGED_ID, [UNPRIVILEGED_ID]):
            connection.connect(f"\0{name}")
        # A TakeoverRequest with an `executable_path`.
        with suppress(ConnectionError):
            connection.sendall(struct.pack("I", 11) + b"\x0a\x09/bin/true")
            assert connection.recv(1) == b""
    assert "passing the mount" not in cluster.read_log("mount-0")
    take_over(cluster)


def test_scheduled_compaction_continues(cluster: Cluster) -> None:
    path = cluster.get_mount_path(0) / "log"
    with open(path, "ab", 0) as file:
        for _ in range(40):
            file.write(b"x" * 100)
            os.fsync(file)
    take_over(cluster)
    wait_until(lambda: len(cluster.run_json_command("info", path)["extents"]) < 20,
               "the file is compacted")
