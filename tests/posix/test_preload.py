"""A program with the preload library on A gets the results of one without it."""

import errno
import itertools
import mmap
import os
import random
import socket
import stat
import struct
import subprocess
import sys
import time
from contextlib import contextmanager

import pytest

import preload_agent
from event_counts import read_event_count
from file_agent import FileAgent
from harness import ARENAFS, ARENAFS_BENCH, BUILD_DIRECTORY, run_arenafs, wait_until
from system_calls import (ACCESS_ACL_NAME, ACL_GROUP_OBJ, ACL_MASK, ACL_OTHER, ACL_USER,
                          ACL_USER_OBJ, UNPRIVILEGED_ID, encode_acl, requires_root, switch_user)

LIBRARY = BUILD_DIRECTORY / "libarenafs_preload.so"
WITHOUT_LIBRARY = ("env", "--unset=LD_PRELOAD")
OTHER_ID = UNPRIVILEGED_ID + 1
# Of DomainMailbox::requests.
FIRST_REQUEST_OFFSET = 64 * 64 + 4
SERVED_PATHS = ["shot", "shot/", "shot/frame", "shot/./../shot//frame", "shot/absent", "absent/x",
                "latest", "latest/frame", "absolute/frame", "dangling", "shot/empty", "shot/new"]
OTHER_PATHS = ["", ".", "..", "shot/frame/", "shot/frame/x", "latest/", "latest/..", "loop",
               "outside", "n" * 256, "shot/" + "./" * 600 + "frame", "private", "private/secret",
               "private/absent", "private/..", "unlisted", "unlisted/file", "acl/file",
               "sticky/link", "unreadable"]


class AgentPair:
    """One process with the library, and one without."""

    def __init__(self, cluster):
        self._cluster = cluster
        command = (sys.executable, preload_agent.__file__)
        self.preloaded = FileAgent(cluster, (ARENAFS, "run", "--", *command))
        self.plain = FileAgent(cluster, (*WITHOUT_LIBRARY, *command))

    def compare_call(self, name, *arguments):
        """The library goes first, so that the other call cannot refresh anything for it."""
        result = self.preloaded.run_call(name, *arguments)
        assert result == self.plain.run_call(name, *arguments)
        return result

    def switch_user(self, uid):
        self.compare_call("setgroups", [])
        self.compare_call("setgid", uid)
        self.compare_call("setuid", uid)

    def fill_table(self, paths):
        """Returns once the queries of `paths` send no FUSE request."""
        def is_served():
            request_count = read_event_count(self._cluster, "getattr")
            self.preloaded.run_call("query_paths", paths)
            return read_event_count(self._cluster, "getattr") == request_count

        wait_until(is_served, f"the library serves {paths}")


@contextmanager
def open_mailbox(mount_point):
    """Attaches as the library does, and yields the token and the writable memory."""
    socket_id = random.getrandbits(64)
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as receiver:
        receiver.bind(f"\0arenafs-transfer-{socket_id:x}-0")
        attachment = os.getxattr(mount_point, f"system.arenafs.attach3.{socket_id:x}.0")
        descriptors = socket.recv_fds(receiver, 1, 2)[1]
    with mmap.mmap(descriptors[1], 0) as mailbox:
        for descriptor in descriptors:
            os.close(descriptor)
        yield struct.unpack("7Q", attachment)[5], mailbox


def request_fill(mailbox, directory, name, goal, path, length=None):
    """Returns whether the daemon accepts a request for the records of `path` below `directory`."""
    request = struct.pack("BBH", goal, 1, len(path) if length is None else length) + path
    mailbox[FIRST_REQUEST_OFFSET:FIRST_REQUEST_OFFSET + len(request)] = request
    return preload_agent.try_call(os.getxattr, directory, f"system.arenafs.fill3.{name}") == b""


def join_paths(root, names):
    return [f"{root}/{name}" for name in names]


@pytest.fixture
def agents(cluster, mounts, scratch_directory):
    outside_path = scratch_directory / "outside"
    outside_path.touch()
    # Under relatime, a read keeps an access time that follows the other times.
    os.utime(outside_path, (time.time() + 3600, 0))
    root = mounts[1]
    for name in ["shot/empty", "private", "unlisted", "acl", "sticky"]:
        (root / name).mkdir(parents=True)
    for name in ["shot/frame", "private/secret", "unlisted/file", "acl/file", "unreadable"]:
        (root / name).write_text(name)
    for name, target in {"latest": "shot", "absolute": mounts[0] / "shot", "dangling": "absent",
                         "loop": "loop", "outside": outside_path,
                         "sticky/link": "../shot"}.items():
        (root / name).symlink_to(target)
    for name, mode in {"private": 0o700, "unlisted": 0o711, "sticky": 0o1777,
                       "unreadable": 0o600}.items():
        (root / name).chmod(mode)
    deny_user(root / "acl", UNPRIVILEGED_ID)
    return AgentPair(cluster)


def deny_user(path, uid):
    entries = [(ACL_USER_OBJ, 7, -1), (ACL_USER, 0, uid), (ACL_GROUP_OBJ, 5, -1), (ACL_MASK, 5, -1),
               (ACL_OTHER, 5, -1)]
    os.setxattr(path, ACCESS_ACL_NAME, encode_acl(entries))


@requires_root
@pytest.mark.parametrize("kernel_features", ["current", "baseline"], indirect=True)
@pytest.mark.parametrize("uid", [0, UNPRIVILEGED_ID])
def test_results_equal_those_of_kernel(cluster, mounts, agents, uid):
    agents.switch_user(uid)
    agents.compare_call("chdir", mounts[0])
    paths = join_paths(mounts[0], SERVED_PATHS + OTHER_PATHS) + SERVED_PATHS + OTHER_PATHS
    agents.compare_call("describe_paths", paths)
    agents.fill_table(join_paths(mounts[0], SERVED_PATHS) + SERVED_PATHS)
    agents.compare_call("describe_paths", paths + join_paths(mounts[1], SERVED_PATHS))
    agents.compare_call("change_entries", [path for path in paths if path.strip(".")])
    agents.compare_call("list_with_seeks", mounts[0] / "shot")
    agents.compare_call("call_with_invalid_pointers", mounts[0] / "shot")
    for result in ["served", "shortened", "forwarded"]:
        wait_until(lambda: read_event_count(cluster, result) > 0, f"calls with {result=}")


def test_listing_sends_no_readdir(cluster, mounts, agents):
    def is_served():
        request_count = read_event_count(cluster, "readdir")
        names = agents.preloaded.run_call("listdir", mounts[0] / "shot")
        assert sorted(names) == ["empty", "frame"]
        return read_event_count(cluster, "readdir") == request_count

    wait_until(is_served, "a listing from the table")
    assert agents.preloaded.run_call("count_entries_after_removal", mounts[0] / "shot/empty") == 0


def test_listing_answers_for_its_names(cluster, mounts, agents):
    names = [f"{index}.exr" for index in range(100)]
    for name in names:
        (mounts[1] / "shot" / name).touch()
    absent_paths = (mounts[0] / f"shot/absent{index}" for index in itertools.count())

    def count_fills(call_name, *arguments):
        start_count = read_event_count(cluster, "preload.fill_request")
        agents.preloaded.run_call("listdir", mounts[0] / "shot")
        agents.preloaded.try_call(call_name, *arguments)
        return read_event_count(cluster, "preload.fill_request") - start_count

    agents.fill_table([str(mounts[0] / "shot")])
    wait_until(lambda: count_fills("stat", next(absent_paths)) == 0, "a new name was absent")
    paths = join_paths(mounts[0] / "shot", os.listdir(mounts[0] / "shot"))
    assert count_fills("query_paths", paths) < len(names) / 2
    cluster.run_command("snapshot", "create", "/shot", "daily")
    agents.preloaded.run_call("listdir", mounts[0] / "shot")
    assert agents.compare_call("listdir", mounts[0] / "shot/.snapshots") == ["daily"]


@pytest.mark.parametrize("call_name", ["resolve_path", "describe_attributes", "change_entries"])
def test_depth_of_path_adds_few_requests(cluster, mounts, agents, call_name):
    """describe_attributes also asks for names that only the kernel answers."""
    path = mounts[0] / ("d/" * 30)
    path.mkdir(parents=True)
    os.listdir(path)

    def count_requests(agent):
        start_count = read_event_count(cluster, "getattr")
        agent.run_call(call_name, [str(path)] if call_name == "change_entries" else path)
        return read_event_count(cluster, "getattr") - start_count

    plain_count = count_requests(agents.plain)
    wait_until(lambda: count_requests(agents.preloaded) < plain_count * 0.7, "fewer requests")


@requires_root
def test_status_after_missed_chown_updates_the_owner(cluster, mounts, agents):
    """The kernel checks chmod(2) of an O_PATH descriptor against its own copy of the owner."""
    path = mounts[0] / "shot/frame"
    agents.switch_user(UNPRIVILEGED_ID)
    descriptor = agents.preloaded.run_call("open", path, os.O_PATH)
    agents.fill_table([str(path)])
    cluster.kill(cluster.get_leader())
    os.chown(mounts[1] / "shot/frame", UNPRIVILEGED_ID, -1)
    agents.fill_table([str(mounts[0] / "unlisted")])
    assert agents.preloaded.run_call("stat", path)[stat.ST_UID] == UNPRIVILEGED_ID
    agents.preloaded.run_call("chmod", f"/proc/self/fd/{descriptor}", 0o600)


def replace_link(root):
    (root / "staged").symlink_to("unlisted")
    (root / "staged").rename(root / "latest")


def replace_directory(root):
    (root / "shot").rename(root / "old")
    (root / "shot").mkdir()
    (root / "shot/frame").write_text("replaced")


CHANGES = [lambda root: (root / "shot/frame").write_text("a longer frame"),
           lambda root: os.utime(root / "shot/frame", (1, 2)),
           lambda root: os.link(root / "shot/frame", root / "shot/new"),
           lambda root: (root / "shot/new").unlink(),
           lambda root: (root / "shot/empty").rmdir(),
           lambda root: (root / "absent").mkdir(),
           lambda root: os.setxattr(root / "shot/frame", "user.a", b"value"),
           replace_directory, replace_link,
           lambda root: deny_user(root / "shot", UNPRIVILEGED_ID),
           lambda root: root.chmod(0o700)]


@requires_root
@pytest.mark.parametrize("writer_index", [0, 1])
def test_change_is_visible_at_once(mounts, agents, writer_index):
    agents.switch_user(UNPRIVILEGED_ID)
    paths = join_paths(mounts[0], SERVED_PATHS)
    for change in CHANGES:
        results = agents.compare_call("describe_paths", paths)
        agents.fill_table([path for path in paths
                           if os.strerror(errno.EACCES) not in results[path]])
        change(mounts[writer_index])
        assert agents.compare_call("describe_paths", paths) != results


def test_uncommitted_write_is_visible(mounts, agents):
    path = str(mounts[0] / "shot/frame")
    agents.fill_table([path])
    descriptor = agents.plain.run_call("open", path, os.O_WRONLY)
    for size in [100, 200]:
        agents.plain.run_call("write_data", descriptor, 0, 100)
        assert agents.preloaded.run_call("query_paths", [path])[path][0]["st_size"] == size


@pytest.mark.parametrize("is_fenced", [False, True])
def test_paused_daemon_gives_no_stale_result(cluster, mounts, agents, is_fenced):
    path = str(mounts[0] / "shot/frame")
    agents.fill_table([path])
    with cluster.pause_processes("mount-0"):
        (mounts[1] / "shot/frame").unlink()
        if is_fenced:
            cluster.wait_for_confirmed_fences(["mount-0"])
        agents.preloaded.start_call("stat", path)
        # A stale result would arrive now.
        time.sleep(0.3)
    assert agents.preloaded.wait_for_outcome().error_number != 0
    wait_until(lambda: agents.preloaded.try_call("stat", path).error_number == errno.ENOENT,
               "the mount has resumed")
    agents.fill_table([path])


def test_killed_daemon_gives_no_stale_result(cluster, mounts, agents):
    path = str(mounts[0] / "shot/frame")
    agents.fill_table([path])
    cluster.kill("mount-0")
    (mounts[1] / "shot/frame").unlink()
    assert agents.preloaded.try_call("stat", path).error_number == errno.ENOTCONN


@requires_root
def test_table_has_only_permitted_names(mounts, agents):
    secret_path = str(mounts[0] / "private/secret")
    agents.fill_table([secret_path])
    assert "secret" in agents.preloaded.run_call("read_shared_tables")[0]
    assert agents.compare_call("can_stat_in_children", secret_path, 0) == [True, True]
    assert agents.compare_call("can_stat_in_children", secret_path, OTHER_ID) == [False, False]
    agents.switch_user(UNPRIVILEGED_ID)
    assert agents.preloaded.try_call("stat", secret_path).error_number == errno.EACCES
    agents.fill_table(join_paths(mounts[0], SERVED_PATHS))
    agents.compare_call("describe_paths", join_paths(mounts[0], ["private", "unlisted", "acl"]))
    [content] = agents.preloaded.run_call("read_shared_tables")
    assert "frame" in content and "secret" not in content and "file" not in content


@requires_root
def test_absent_name_from_cached_listing_is_recalled_and_reveals_no_name(mounts, agents):
    agents.switch_user(UNPRIVILEGED_ID)
    agents.fill_table(join_paths(mounts[0], ["latest"]))
    for name in ["shot", "unlisted"]:
        os.listdir(mounts[0] / name)
        path = str(mounts[0] / name / "later")
        agents.fill_table([path])
        (mounts[1] / name / "later").touch()
        assert agents.preloaded.run_call("stat", path)[stat.ST_SIZE] == 0
    [content] = agents.preloaded.run_call("read_shared_tables")
    assert "later" in content and "file" not in content


@requires_root
def test_credential_change_applies_to_next_call(mounts, agents):
    os.chown(mounts[1] / "private", 0, OTHER_ID)
    (mounts[1] / "private").chmod(0o750)
    paths = join_paths(mounts[0], ["private/secret", "acl/file", "shot/frame"])
    agents.fill_table(paths)
    for change in [("set_file_system_user", OTHER_ID), ("set_file_system_user", 0),
                   ("setgroups", [OTHER_ID]), ("seteuid", UNPRIVILEGED_ID), ("seteuid", 0),
                   ("setgroups", []), ("seteuid", UNPRIVILEGED_ID), ("seteuid", 0),
                   ("setresuid", UNPRIVILEGED_ID, 0, 0)]:
        agents.compare_call(*change)
        for _ in range(2):
            agents.compare_call("describe_paths", paths)


@requires_root
@pytest.mark.parametrize("function_name", ["setuid", "seteuid", "set_file_system_user",
                                           "set_thread_user"])
def test_credential_change_leaves_no_descriptor_or_mapping(mounts, agents, function_name):
    def has_all_resources():
        agents.preloaded.run_call("read_positioned", mounts[0] / "private/secret")
        return agents.preloaded.run_call("list_library_resources") == ["directory", "r--s", "rw-s"]

    wait_until(has_all_resources, "the library has a directory and mappings")
    agents.preloaded.run_call(function_name, UNPRIVILEGED_ID)
    assert agents.preloaded.run_call("list_library_resources") == []


@requires_root
def test_new_submount_hides_table(mounts, agents):
    agents.compare_call("enter_mount_namespace")
    paths = join_paths(mounts[0], ["shot/frame", "shot/file"])
    agents.fill_table(paths)
    agents.compare_call("bind_directory", mounts[0] / "unlisted", mounts[0] / "shot")
    assert agents.preloaded.try_call("stat", paths[0]).error_number == errno.ENOENT
    assert agents.preloaded.run_call("read_file", paths[1]) == "unlisted/file"


def test_threads_open_right_files_after_descriptors_are_replaced(mounts, agents):
    """There are more directories than the library has descriptors."""
    names = [f"{index}/frame" for index in range(150)]
    for name in names:
        (mounts[1] / name).parent.mkdir()
        (mounts[1] / name).write_text(name)
    paths = join_paths(mounts[0], names * 2)
    assert agents.preloaded.run_call("read_in_threads", paths) == names * 2
    numbers = agents.preloaded.run_call("replace_other_descriptors", mounts[0] / "shot")
    assert len(numbers) > 100
    assert agents.preloaded.run_call("read_in_threads", paths) == names * 2
    for number in numbers:
        assert agents.preloaded.run_call("readlink", f"/proc/self/fd/{number}").endswith("/shot")


def test_daemon_refuses_invalid_requests(mounts, agents):
    with open_mailbox(mounts[0]) as (token, mailbox):
        def is_accepted(goal, path, length=None, name=f"{token:x}.0"):
            return request_fill(mailbox, mounts[0], name, goal, path, length)

        assert is_accepted(3, b"shot")
        assert not is_accepted(255, b"shot") and not is_accepted(3, b"a\0b")
        for name in [f"{token ^ 1:x}.0", f"{token:x}", f"{token:x}.x", ""]:
            assert not is_accepted(3, b"shot", name=name)
        assert is_accepted(3, b"a" * 1023, length=65535)
        generator = random.Random(1)
        parts = [b"/", b"/", b"..", b".", b"shot", b"loop", b"latest", b"frame", b"\xff",
                 b"n" * 250]
        for _ in range(300):
            path = b"".join(generator.choices(parts, k=generator.randrange(12)))[:1023]
            assert is_accepted(generator.randrange(6), path)
        mailbox[:] = generator.randbytes(len(mailbox))
    agents.fill_table(join_paths(mounts[0], SERVED_PATHS))


@requires_root
def test_daemon_does_not_map_the_mailbox(cluster, mounts):
    """Its munmap(2) would wait for the hole punches of any user."""
    with open_mailbox(mounts[0]) as (_, mailbox):
        mappings = preload_agent.read_file(f"/proc/{cluster.get_pid('mount-0')}/maps").splitlines()
        ranges = [[int(address, 16) for address in line.split()[0].split("-")]
                  for line in mappings if "memfd:arenafs-preload" in line]
        assert ranges and all(end - start > 2 * len(mailbox) for start, end in ranges)


@requires_root
def test_request_in_unsearchable_directory_publishes_nothing(mounts, agents):
    """The kernel checks no permission of the directory whose attribute is the request."""
    (mounts[1] / "private/link").symlink_to("private-target")
    (mounts[1] / "unlisted/link").symlink_to("public-target")
    agents.compare_call("setgroups", [UNPRIVILEGED_ID])
    agents.compare_call("setgid", UNPRIVILEGED_ID)
    agents.compare_call("setuid", UNPRIVILEGED_ID)
    agents.fill_table(join_paths(mounts[0], ["shot"]))

    def read_table_after_requests():
        with switch_user(UNPRIVILEGED_ID, [UNPRIVILEGED_ID]), \
                open_mailbox(mounts[0]) as (token, mailbox):
            for name, goal, path in itertools.product(["private", "unlisted"], range(6),
                                                      [b"link", b"./link", b"", b"."]):
                assert request_fill(mailbox, mounts[0] / name, f"{token:x}.0", goal, path)
        [content] = agents.preloaded.run_call("read_shared_tables")
        return "public-target" in content and content

    content = wait_until(read_table_after_requests, "the searchable link was published")
    assert "private-target" not in content and "secret" not in content


@requires_root
def test_container_sees_only_its_bind_mount(mounts, agents, tmp_path):
    agents.fill_table([str(mounts[0] / "private/secret")])
    agents.compare_call("enter_mount_namespace")
    agents.compare_call("enter_network_namespace")
    agents.compare_call("bind_directory", mounts[0] / "shot", tmp_path)
    agents.fill_table([str(tmp_path / "frame")])
    [content] = agents.preloaded.run_call("read_shared_tables")
    assert "frame" in content and "secret" not in content


@requires_root
@pytest.mark.parametrize("mode", ["signals", "vfork", "fork", "cancel", "longjmp"])
def test_calls_are_right_in_handlers_and_children(cluster, mounts, mode):
    path = mounts[0] / "shot/frame"
    path.parent.mkdir()
    path.write_text(str(path))
    path.chmod(0o600)
    result = run_arenafs("run", "--", BUILD_DIRECTORY / "preload_probe", mode, path,
                         path.parent / "absent", check=False)
    assert result.returncode == 0, result.stderr
    wait_until(lambda: read_event_count(cluster, "served") > 0, "served calls")


@pytest.mark.parametrize("function_name", ["fork", "_Fork", "clone", "syscall"])
def test_child_inherits_nothing_at_any_step_of_another_thread(mounts, function_name):
    path = mounts[0] / "shot/frame"
    path.parent.mkdir()
    path.write_bytes(bytes(1 << 20))
    result = run_arenafs("run", "--", BUILD_DIRECTORY / "fork_probe", function_name, path,
                         check=False)
    assert result.returncode == 0, result.stderr


def test_arenafs_itself_does_not_use_library(cluster, mounts):
    path = mounts[0] / "absent.toml"
    run_arenafs("run", "--", ARENAFS, "status", "--config", path, check=False)
    assert read_event_count(cluster, "preload.fill_request") == 0
    run_arenafs("run", "--", "cat", path, check=False)
    assert read_event_count(cluster, "preload.fill_request") > 0


@requires_root
def test_studio_jobs_get_current_results(cluster, mounts):
    run_arenafs("run", "--", ARENAFS_BENCH, "studio-job-start", *mounts, "--threads", 2,
                "--duration", 2)
    wait_until(lambda: read_event_count(cluster, "served") > 0, "served calls")


def test_run_keeps_arguments_limits_and_exit_code():
    script = 'ulimit -Sn; ls /proc/self/fd; printf "[%s]" "$@"; exit 7'
    command = ["sh", "-c", script, "sh", "", "--help"]
    plain, preloaded = (
        subprocess.run(["prlimit", "--nofile=500:", *prefix, *command],
                       capture_output=True, check=False)
        for prefix in [WITHOUT_LIBRARY, [ARENAFS, "run", "--"]])
    assert (preloaded.returncode, preloaded.stdout, preloaded.stderr) == (7, plain.stdout, b"")
    assert run_arenafs("run", "--", "/absent", check=False).returncode == 127
    assert run_arenafs("run", check=False).returncode == 2


def test_library_exports_only_symbols_of_libc():
    def list_symbols(path):
        lines = subprocess.check_output(["nm", "-D", "--defined-only", path], text=True)
        return {line.split()[-1].split("@")[0] for line in lines.splitlines()}

    listing = subprocess.check_output(["ldd", LIBRARY], text=True)
    dependencies = [line.split() for line in listing.splitlines() if "=>" in line]
    assert [fields[0] for fields in dependencies] == ["libc.so.6"]
    assert "stat" in list_symbols(LIBRARY)
    assert list_symbols(LIBRARY) - {"__asan_default_options"} <= list_symbols(dependencies[0][2])
