"""Restores after the loss of the metadata store, with the mounts still running."""

import errno
import itertools
import mmap
import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from administration import choose_address, edit_config, make_replica_entry, pop_server
from farm_load import FarmLoad
from fault_cluster import KIB, MIB
from file_agent import generate_data
from harness import run_arenafs, wait_until
from stored_files import StoredFiles, get_finding_ranges


def publish_numbered_files(directory, stop_event):
    for index in itertools.count():
        if stop_event.is_set():
            return
        (directory / "temporary").write_bytes(generate_data(str(index), 5000))
        (directory / "temporary").rename(directory / str(index))


def list_numbers(directory):
    return sorted(int(name) for name in os.listdir(directory) if name != "temporary")


def test_backup_under_load_restores_one_point_in_time(cluster):
    # No space is reused, so that every file of the backup must be whole.
    cluster.run_command("scrub", "pause")
    load = FarmLoad(cluster)
    directory = cluster.get_mount_path(0) / "numbered"
    directory.mkdir()
    stop_event = threading.Event()
    with ThreadPoolExecutor() as executor:
        publisher = executor.submit(publish_numbered_files, directory, stop_event)
        try:
            wait_until(lambda: len(list_numbers(directory)) > 20, "files were published")
            count_before = len(list_numbers(directory))
            path = cluster.create_backup()
            count_after = len(list_numbers(directory))
            wait_until(lambda: len(list_numbers(directory)) > count_after + 5, "files followed")
        finally:
            stop_event.set()
        publisher.result()
    load.wait_for_frames()
    load.stop()
    run_arenafs("backup", "verify", path)

    cluster.destroy_store()
    cluster.restore_backup(path)
    cluster.adopt_and_start()
    numbers = list_numbers(directory)
    assert numbers == list(range(len(numbers)))
    assert count_before <= len(numbers) <= count_after + 1
    for index in numbers:
        assert (directory / str(index)).read_bytes() == generate_data(str(index), 5000)
    load = FarmLoad(cluster)
    load.stop()
    load.verify_frames()


def test_reused_space_gives_eio_and_findings_and_other_files_are_whole(cluster):
    kept = {f"/kept/{index}": 300 * KIB + index for index in range(12)}
    deleted = {f"/deleted/{index}": MIB + index for index in range(12)}
    files = StoredFiles(cluster, kept | deleted)
    path = cluster.create_backup()
    for name in deleted:
        files.get_local_path(name).unlink()
    # The same sizes put intact extents of other files at the addresses of the deleted ones.
    with pytest.raises(OSError) as error:
        for index, size in enumerate(itertools.cycle(deleted.values())):
            files.get_local_path(f"/foreign-{index}").write_bytes(generate_data(str(index), size))
    assert error.value.errno == errno.ENOSPC

    cluster.destroy_store()
    cluster.restore_backup(path)
    cluster.adopt_and_start()
    damaged_ranges = files.list_damaged_ranges()
    assert {name for name, _, _ in damaged_ranges} == set(deleted)
    assert sorted(os.listdir(cluster.get_mount_path(1))) == ["deleted", "kept"]
    # The restore starts a pass, so the findings need no reader and no command.
    wait_until(lambda: cluster.get_scrub_status()["state"] == "idle", "the pass ended")
    assert get_finding_ranges(cluster.get_findings()) == damaged_ranges
    assert files.list_unreadable_ranges(mount_index=1) == damaged_ranges

    for name in deleted:
        files.get_local_path(name).unlink()
    files.get_local_path("/new").write_bytes(generate_data("new", 80 * MIB))
    assert cluster.run_pass() == []
    for name in kept:
        assert files.get_local_path(name, 1).read_bytes() == files.contents[name]
    cluster.assert_clean_fsck()


def test_running_mounts_keep_nothing_of_the_lost_changes(cluster):
    cluster.run_command("scrub", "pause")
    writer, reader = cluster.get_mount_paths()
    (writer / "changed").write_bytes(b"a" * 4096)
    (writer / "renamed").write_bytes(b"renamed")
    path = cluster.create_backup()
    with open(writer / "changed", "r+b") as file:
        file.write(b"b" * 100)
    (writer / "renamed").rename(writer / "target")
    (writer / "lost").write_bytes(b"lost")
    assert not (reader / "renamed").exists() and (reader / "target").exists()

    with (open(reader / "changed", "rb", buffering=0) as changed,
          mmap.mmap(changed.fileno(), 0, prot=mmap.PROT_READ) as mapping,
          open(reader / "lost", "rb", buffering=0) as lost):
        assert mapping[:1] == b"b" and lost.read() == b"lost"
        lost_inode = os.fstat(lost.fileno()).st_ino
        writable = os.open(writer / "changed", os.O_WRONLY)
        cluster.destroy_store()
        cluster.restore_backup(path)
        cluster.adopt_and_start()

        assert (reader / "renamed").exists() and not (reader / "target").exists()
        wait_until(lambda: mapping[:1] == b"a", "the mapped page was invalidated")
        assert os.pread(changed.fileno(), 4096, 0) == b"a" * 4096
        (writer / "lost").write_bytes(b"else")
        assert (reader / "lost").stat().st_ino > lost_inode
        with pytest.raises(OSError) as error:
            os.pread(lost.fileno(), 4, 0)
        assert error.value.errno == errno.ESTALE
        for call in (lambda: os.write(writable, b"c"), lambda: os.close(writable)):
            with pytest.raises(OSError) as error:
                call()
            assert error.value.errno == errno.EIO
    assert {fence["member"] for fence in cluster.get_fences() if "restored" in fence["cause"]} == {
        "mount-0", "mount-1", "scrubber-0"}


def test_luns_stay_closed_until_they_are_adopted(cluster):
    (cluster.get_mount_path(0) / "file").write_bytes(b"data")
    path = cluster.create_backup()
    cluster.destroy_store()
    cluster.restore_backup(path)
    assert cluster.get_open_lun_ids() == []
    cluster.start_store()
    cluster.wait_until_writable(1)
    assert os.listdir(cluster.get_mount_path(1)) == ["file"]
    cluster.kill("block-0")
    cluster.start_process("block-0")
    wait_until(lambda: "backup adopt" in cluster.read_log("block-0"), "the store refused a LUN")
    wait_until(lambda: cluster.get_server("block-0")["state"] == "closed", "block-0 answered")
    assert cluster.get_open_lun_ids() == []

    result = cluster.run_command("backup", "adopt", "--lun", 1, 99, check=False)
    assert result.returncode == 1 and "no LUN 99" in result.stderr
    cluster.run_command("backup", "adopt", "--lun", 2, 5)
    wait_until(lambda: cluster.get_open_lun_ids() == [2, 5], "the adopted LUNs opened")
    cluster.adopt_and_start()
    assert (cluster.get_mount_path(1) / "file").read_bytes() == b"data"
    cluster.wait_for_confirmed_fences(["mount-0", "mount-1"])


def test_older_backup_after_a_newer_one_supersedes_surviving_replicas(cluster):
    root = cluster.get_mount_path(0)
    (root / "first").write_bytes(b"first")
    older_path = cluster.create_backup("older.backup")
    (root / "second").write_bytes(b"second")
    newer_path = cluster.create_backup("newer.backup")
    (root / "third").write_bytes(b"third")
    inode_numbers = [(root / "third").stat().st_ino]

    for store_epoch, path, names in ((1, newer_path, ["first", "second"]),
                                     (2, older_path, ["first"])):
        cluster.stop_store()
        cluster.restore_backup(path, "--force", name=f"metadata-{store_epoch}")
        cluster.adopt_and_start()
        assert cluster.get_store_epoch() == store_epoch
        assert {name: (root / name).read_text() for name in os.listdir(root)} == {
            name: name for name in names}
        (root / "new").write_bytes(b"new")
        inode_numbers.append((root / "new").stat().st_ino)
        cluster.assert_clean_fsck()
    assert inode_numbers == sorted(set(inode_numbers))

    cluster.stop()
    cluster.start()
    assert (root / "new").read_bytes() == b"new"


def test_restore_on_a_new_replica_after_luns_were_added_and_moved(cluster):
    cluster.run_command("scrub", "pause")
    files = StoredFiles(cluster, {f"/{index}": 3 * MIB for index in range(6)})
    capacity = cluster.get_status()["capacity_bytes"]
    path = cluster.create_backup()
    cluster.kill("block-1", signal_number=signal.SIGTERM)
    with edit_config(cluster) as config:
        moved_luns = pop_server(config["block_servers"], "block-1")["luns"]
        config["block_servers"].append({
            "name": "block-2", "address": choose_address(cluster, 2),
            "luns": [*moved_luns, {"id": 20, "path": "luns/20", "size": "34M"}]})
    cluster.run_command("format", "--lun", 20)
    cluster.start_process("block-2")
    wait_until(lambda: 20 in cluster.get_server("block-2").get("open_lun_ids", []), "LUN 20 opened")
    cluster.run_command("lun", "move", *(lun["id"] for lun in moved_luns))
    files.get_local_path("/lost").write_bytes(bytes(20 * MIB))

    # The two survivors have never heard of the restored replica.
    cluster.stop_store()
    with edit_config(cluster) as config:
        pop_server(config["metadata_servers"], "metadata-0")
        config["metadata_servers"].append(make_replica_entry(cluster, 3))
    assert "LUN 20 is not in the backup" in cluster.restore_backup(path, name="metadata-3").stdout
    cluster.run_command("backup", "adopt", "--all")
    for index in (1, 2, 3):
        cluster.start_process(f"metadata-{index}")
    cluster.run_command("wait-healthy")
    cluster.wait_until_writable(1)
    status = cluster.get_status()
    assert status["capacity_bytes"] == capacity + 32 * MIB
    assert {lun["server"] for lun in status["luns"]} == {"block-0", "block-2"}
    root = cluster.get_mount_path(1)
    assert {f"/{name}": (root / name).read_bytes() for name in os.listdir(root)} == files.contents
    (root / "new").write_bytes(bytes(capacity - 8 * MIB))
    cluster.assert_clean_fsck()


def test_restore_after_a_failover_keeps_every_file(cluster):
    contents = {f"frame-{index}": os.urandom(MIB) for index in range(16)}
    for name, data in contents.items():
        (cluster.get_mount_path(0) / name).write_bytes(data)
    path = cluster.create_backup()
    cluster.kill("block-0")
    wait_until(lambda: {lun["server"] for lun in cluster.get_status()["luns"]} == {"block-1"},
               "block-1 owns every LUN")
    cluster.start()
    cluster.destroy_store()
    cluster.restore_backup(path)
    with cluster.pause_processes("block-1"):
        result = cluster.run_command("backup", "adopt", "--lun", 0, check=False)
        assert result.returncode != 0 and "block server block-1" in result.stderr
    cluster.adopt_and_start()
    assert cluster.get_status()["lun_ids_without_standby"] == []
    for name, data in contents.items():
        assert (cluster.get_mount_path(1) / name).read_bytes() == data
    cluster.run_command("fsck")
