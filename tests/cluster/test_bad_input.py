"""A bad flag, configuration, key or LUN gets an error that names the cause and changes nothing."""

import os
import stat
from hashlib import sha256

import pytest

from harness import expect_failure, list_mount_points, run_arenafs


def hash_files(directory):
    return {path: sha256(path.read_bytes()).hexdigest()
            for path in directory.rglob("*") if path.is_file()}


def expect_failure_without_change(cluster, *arguments, message, config_path=None):
    expected_hashes = hash_files(cluster.directory)
    expect_failure(*arguments, "--config", config_path or cluster.config_path, message=message)
    assert hash_files(cluster.directory) == expected_hashes


@pytest.fixture
def stopped_cluster(start_cluster):
    cluster = start_cluster(mounts=1, size="16M")
    (cluster.get_mount_path(0) / "file").write_text("data")
    cluster.stop()
    return cluster


@pytest.mark.parametrize("flags, message", [
    ("--mounts -1", "--mounts"),
    ("--mounts four", "--mounts"),
    ("--mounts 1000000", "--mounts"),
    ("--metadata-servers 2", "expected 1, 3 or 5"),
    ("--metadata-servers three", "'three' is not"),
    ("--block-servers 0", "--block-servers"),
    ("--size 8X", "'8X' is not a size"),
    ("--size 1,5G", "'1,5G' is not a size"),
    ("--size 0", "--size 0B holds 0 arenas"),
    ("--size 4000P", "--size"),
    ("--size 1G --arena-size 512M", "each of 4 mounts"),
    ("--arena-size 1000", "not a multiple of 1MiB"),
    ("--size", "--size"),
    ("--mount 2", "--mount"),
])
def test_bad_cluster_flag(create_cluster, flags, message):
    cluster = create_cluster()
    expect_failure("cluster", "up", cluster.directory, *flags.split(), message=message)
    assert not cluster.directory.exists()


@pytest.mark.parametrize("arguments, message", [
    ("", "subcommand is required"),
    ("cluster", "subcommand is required"),
    ("statu", "statu"),
    ("cluster up", "DIR is required"),
    ("status", "--config is required"),
    ("block-server --config x", "--name is required"),
    ("mount --config x --name ../a b", "'../a' is not a name"),
    ("keygen --config x --mount cluster", "reserved"),
])
def test_bad_command_line(arguments, message):
    expect_failure(*arguments.split(), message=message)


def test_bad_paths(scratch_directory):
    file_path = scratch_directory / "file"
    file_path.write_bytes(bytes(range(256)))
    missing_path = scratch_directory / "missing"
    expect_failure("status", "--config", missing_path, message=f"{missing_path}: No such file")
    expect_failure("status", "--config", scratch_directory, message="Is a directory")
    expect_failure("status", "--config", file_path, message=f"{file_path}:1:")
    expect_failure("cluster", "up", file_path, message=str(file_path))
    expect_failure("cluster", "down", missing_path, message=f"{missing_path}: No such file")
    expect_failure("cluster", "down", scratch_directory, message="holds no cluster")
    assert os.listdir(scratch_directory) == ["file"]


def test_every_command_rejects_a_bad_configuration(stopped_cluster):
    path = stopped_cluster.write_config_variant("arenafs.toml", {"arena_size": "arena_sise"})
    message = f"{path}:3: arena_sise: unknown key"
    for command in ("keygen", "format --force", "status", "events", "fence mount-0",
                    "metadata-server --name metadata-0", "block-server --name block-0",
                    f"mount --name mount-0 {stopped_cluster.get_mount_path(0)}"):
        expect_failure_without_change(stopped_cluster, *command.split(), message=message)
    expect_failure("cluster", "up", stopped_cluster.directory, message=message)


def test_unknown_server_name(stopped_cluster):
    for command in ("metadata-server", "block-server", "format --force --name block-0"):
        expect_failure_without_change(stopped_cluster, *command.split(), "--name", "other",
                                      message="other")


def test_keys_are_private_distinct_and_never_overwritten(stopped_cluster):
    stopped_cluster.run_command("keygen", "--mount", "a", "--mount", "b", "--scrubber", "c")
    paths = list((stopped_cluster.directory / "keys").iterdir())
    assert {stat.S_IMODE(path.stat().st_mode) for path in paths} == {0o600}
    assert len({path.read_text() for path in paths}) == len(paths) >= 5
    expect_failure_without_change(stopped_cluster, "keygen", message="cluster.key already exists")
    expect_failure_without_change(stopped_cluster, "keygen", "--mount", "d", "--mount", "a",
                                  message="a.key already exists")
    expect_failure_without_change(stopped_cluster, "keygen", "--mount", "d", "--scrubber", "d",
                                  message="given twice")


@pytest.mark.parametrize("contents", [None, "", "0" * 63, "0" * 66, "g" * 64, "0" * 5000],
                         ids=["missing", "empty", "short", "long", "not-hex", "huge"])
def test_malformed_cluster_key(stopped_cluster, contents):
    path = stopped_cluster.directory / "keys/cluster.key"
    path.unlink()
    if contents is not None:
        path.write_text(contents)
    for command in ("status", "block-server --name block-0", "keygen --mount new"):
        expect_failure_without_change(stopped_cluster, *command.split(), message=str(path))
    expect_failure("cluster", "up", stopped_cluster.directory, message=str(path))


def test_wrong_keys_are_refused(cluster):
    key_directory = cluster.directory / "other-keys"
    key_directory.mkdir()
    (key_directory / "cluster.key").write_text("ab" * 32)
    (key_directory / "new.key").write_text((cluster.directory / "keys/mount-0.key").read_text())
    config_path = cluster.write_config_variant("other.toml", {'"keys"': '"other-keys"'})
    expect_failure("fence", "mount-0", "--config", config_path,
                   message="authentication failed")
    expect_failure("mount", "--name", "new", key_directory, "--config", config_path,
                   message="authentication failed")
    assert list_mount_points(key_directory) == []
    status = cluster.get_status()
    assert status["fence_count"] == 0
    assert "new" not in [member["name"] for member in status["members"]]


def test_mount_needs_only_its_own_key(cluster):
    key_directory = cluster.directory / "node-keys"
    key_directory.mkdir()
    key = (cluster.directory / "keys/mount-1.key").read_text()
    (key_directory / "mount-1.key").write_text(key.upper(), newline="\r\n")
    cluster.kill("mount-1")
    process = cluster.start_process(
        "mount-1", cluster.write_config_variant("node.toml", {'"keys"': '"node-keys"'}))
    cluster.start()
    (cluster.get_mount_path(1) / "file").write_text("data")
    assert (cluster.get_mount_path(0) / "file").read_text() == "data"
    assert process.poll() is None


def test_bad_mount_point_does_not_fence_the_running_member(cluster):
    for path in (cluster.directory / "missing", cluster.config_path):
        expect_failure("mount", "--name", "mount-0", path, "--config", cluster.config_path,
                       message=str(path))
    assert cluster.get_member("mount-0")["state"] == "live"
    assert cluster.get_events() == []


def test_format_refuses_data_unless_forced(stopped_cluster):
    cluster = stopped_cluster
    expect_failure_without_change(cluster, "format", message=str(cluster.get_lun_paths()[0]))
    expect_failure_without_change(cluster, "format", "--name", "metadata-1", message="metadata-1")
    cluster.run_command("format", "--force")
    cluster.start()
    assert os.listdir(cluster.get_mount_path(0)) == []


def test_format_checks_every_lun_before_it_writes(stopped_cluster):
    *other_paths, last_path = stopped_cluster.get_lun_paths()
    for path in other_paths:
        path.unlink()
    last_path.write_bytes(b"another file system".ljust(last_path.stat().st_size, b"\0"))
    expect_failure_without_change(stopped_cluster, "format", "--name", "block-0", "--name",
                                  "block-1", message=str(last_path))


def test_format_refuses_two_paths_of_one_file(stopped_cluster):
    first_path, second_path = stopped_cluster.get_lun_paths()[:2]
    second_path.unlink()
    second_path.symlink_to(first_path)
    expect_failure_without_change(stopped_cluster, "format", "--force", message="formatted twice")


def test_running_servers_cannot_be_formatted_or_started_twice(cluster):
    (cluster.get_mount_path(0) / "file").write_text("data")
    for command, name, path in [("block-server", "block-0", cluster.get_lun_paths()[0]),
                                ("metadata-server", "metadata-0", "metadata-0")]:
        for arguments in ([command], ["format", "--force"]):
            expect_failure(*arguments, "--name", name, "--config", cluster.config_path,
                           message=str(path))
    cluster.stop()
    cluster.start()
    assert (cluster.get_mount_path(1) / "file").read_text() == "data"


@pytest.mark.parametrize("damage", ["missing", "zeroed", "random", "empty", "other-lun"])
def test_block_server_refuses_a_bad_lun(stopped_cluster, damage):
    path, other_path = stopped_cluster.get_lun_paths()[:2]
    size = path.stat().st_size
    path.unlink()
    if damage != "missing":
        path.write_bytes({"zeroed": bytes(size), "random": os.urandom(size), "empty": b"",
                          "other-lun": other_path.read_bytes()}[damage])
    expect_failure_without_change(stopped_cluster, "block-server", "--name", "block-0",
                                  message=str(path))


def test_servers_refuse_the_storage_of_another_volume(stopped_cluster):
    config_path = stopped_cluster.write_config_variant("other.toml", {'"local-': '"other-'})
    for command, name in [("block-server", "block-0"), ("metadata-server", "metadata-0")]:
        expect_failure_without_change(stopped_cluster, command, "--name", name, message="volume",
                                      config_path=config_path)


def test_help_and_version():
    assert "metadata-server" in run_arenafs("--help").stdout
    assert "--arena-size" in run_arenafs("cluster", "up", "--help").stdout
    assert run_arenafs("--version").stdout.startswith("arenafs ")
