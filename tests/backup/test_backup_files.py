"""Backup files, and the input that the backup commands refuse."""

import fcntl
import json
import os
import random

from harness import expect_failure, run_arenafs


def test_verify_rejects_every_damaged_or_truncated_file(cluster):
    for index in range(50):
        (cluster.get_mount_path(0) / str(index)).write_bytes(b"x")
    path = cluster.create_backup()
    cluster.stop()
    path.chmod(0o400)
    report = json.loads(run_arenafs("backup", "verify", path, "--json").stdout)
    assert (report["inode_count"], report["violations"]) == (51, [])

    data = path.read_bytes()
    variant = cluster.directory / "variant"
    offsets = [16, 40, *random.Random(1).sample(range(16, len(data)), 12), len(data) - 1]
    for offset in offsets:
        for contents in (data[:offset],
                         data[:offset] + bytes([data[offset] ^ 4]) + data[offset + 1:]):
            variant.write_bytes(contents)
            expect_failure("backup", "verify", variant, message="damaged or truncated")
    for contents, message in ((data + b"\0", "the backup ends at"), (b"", "not an arenafs backup"),
                              (b"text " * 100, "not an arenafs backup")):
        variant.write_bytes(contents)
        expect_failure("backup", "verify", variant, message=message)
    expect_failure("backup", "verify", cluster.directory / "absent", message="No such file")


def test_refused_restore_changes_nothing(cluster, create_cluster):
    other = create_cluster("other")
    other.start(mounts=1, metadata_servers=1, size="64M")
    other_volume_path = other.directory / "volume.backup"
    other.run_command("backup", "create", other_volume_path)
    other.stop()
    # A second format under the same volume id.
    other.config_path.write_text(other.config_path.read_text().replace(
        other.load_config()["volume_id"], cluster.load_config()["volume_id"]))
    other.run_command("format", "--force")
    for key_path in other.directory.glob("keys/*-0.key"):
        key_path.unlink()
    other.start()
    other_format_path = other.directory / "format.backup"
    other.run_command("backup", "create", other_format_path)
    other.stop()

    path = cluster.create_backup()
    truncated_path = cluster.directory / "truncated.backup"
    truncated_path.write_bytes(path.read_bytes()[:-1])
    (cluster.get_mount_path(0) / "later").write_bytes(b"later")

    def expect_refusal(backup_path, *flags, message, name="metadata-1"):
        result = cluster.restore_backup(backup_path, *flags, name=name, check=False)
        assert result.returncode == 1 and message in result.stderr

    cluster.kill("metadata-0", "metadata-1")
    expect_refusal(path, "--force", message="metadata-2 is running")
    cluster.kill("metadata-2")
    expect_refusal(path, message="already holds a metadata replica")
    expect_refusal(path, name="block-0", message="no metadata server")
    expect_refusal(truncated_path, "--force", message="damaged or truncated")
    expect_refusal(other_volume_path, "--force", message="another volume")
    expect_refusal(other_format_path, "--force", message="another format of LUN 0")
    cluster.kill("block-1")
    expect_refusal(path, "--force", message="needs every block server")
    assert (cluster.directory / "metadata-1" / "complete").exists()

    cluster.start()
    cluster.wait_until_writable(1)
    assert cluster.get_store_epoch() == 0
    assert (cluster.get_mount_path(1) / "later").read_bytes() == b"later"


def test_create_replaces_only_backups_and_only_on_success(cluster):
    config_flags = ("--config", cluster.config_path)
    expect_failure("backup", "create", cluster.config_path, *config_flags,
                   message="refusing to replace")
    expect_failure("backup", "create", cluster.directory / "absent" / "file", *config_flags,
                   message="No such file")
    path = cluster.create_backup()
    assert path.stat().st_mode & 0o777 == 0o600
    first_contents = path.read_bytes()
    with open(f"{path}.partial", "w") as partial:
        fcntl.flock(partial, fcntl.LOCK_EX)
        expect_failure("backup", "create", path, *config_flags, message="locked by another")

    cluster.kill("metadata-0")
    cluster.get_leader()
    second_contents = cluster.create_backup().read_bytes()
    assert second_contents != first_contents
    cluster.kill("metadata-1")
    expect_failure("backup", "create", path, *config_flags, message="no leader")
    assert path.read_bytes() == second_contents
    assert not list(cluster.directory.glob("*.partial"))
    cluster.start()


def test_directory_keeps_the_newest_backups(cluster):
    directory = cluster.directory / "backups"
    expect_failure("backup", "create", directory, "--keep", 2, "--config", cluster.config_path,
                   message="not a directory")
    directory.mkdir()
    (directory / "metadata-notes.backup").touch()
    (directory / "metadata-2020-01-01T000000.000Z.backup.partial").touch()
    paths = [json.loads(cluster.run_command("backup", "create", directory, "--keep", 2,
                                            "--json").stdout)["path"] for _ in range(4)]
    assert sorted(os.listdir(directory)) == [
        *map(os.path.basename, paths[2:]), "metadata-notes.backup"]


def test_backup_of_a_concurrent_command_is_kept(cluster):
    directory = cluster.directory / "backups"
    directory.mkdir()
    later_path = directory / "metadata-2999-01-01T000000.000Z.backup"
    cluster.run_command("backup", "create", later_path)
    path = cluster.run_json_command("backup", "create", directory, "--keep", 1)["path"]
    assert sorted(os.listdir(directory)) == [os.path.basename(path), later_path.name]


def test_only_readable_backups_of_the_volume_count_or_are_replaced(cluster, create_cluster):
    other_cluster = create_cluster("other")
    other_cluster.start(mounts=0, size="64M")
    directory = cluster.directory / "backups"
    directory.mkdir()
    other_path = other_cluster.run_json_command("backup", "create", directory)["path"]
    expect_failure("backup", "create", other_path, "--config", cluster.config_path,
                   message="it is a backup of volume_id=")
    first_path = cluster.run_json_command("backup", "create", directory)["path"]
    unreadable_path = directory / "metadata-2999-01-01T000000.000Z.backup"
    unreadable_path.write_bytes(b"damaged")
    with open(directory / "metadata-2020-01-01T000000.000Z.backup.partial", "w") as partial_file:
        fcntl.flock(partial_file, fcntl.LOCK_EX)
        last_path = cluster.run_json_command("backup", "create", directory, "--keep", 2)["path"]
    assert set(map(str, directory.iterdir())) == {
        other_path, first_path, last_path, str(unreadable_path), partial_file.name}


def test_rotation_deletes_only_its_own_snapshots(cluster):
    def create_backup(directory_name):
        directory = cluster.directory / directory_name
        directory.mkdir(exist_ok=True)
        return cluster.run_json_command("backup", "create", directory, "--snapshot", "--keep",
                                        2)["path"]

    weekly_path = create_backup("weekly")
    hourly_paths = [create_backup("hourly") for _ in range(2)]
    os.rename(hourly_paths[1], cluster.directory / "archived")
    hourly_paths.append(create_backup("hourly"))
    hourly_paths.append(create_backup("hourly"))
    snapshots = cluster.run_json_command("snapshot", "list")["snapshots"]
    assert {row["name"] for row in snapshots} == set(
        map(os.path.basename, [weekly_path, *hourly_paths[1:]]))
