"""P4: damage to a LUN file gives EIO and a precise finding, and affects nothing else."""

import base64
import os
import random
import shutil

import pytest

from fault_cluster import KIB, MIB, RESERVED_AREA_SIZE
from harness import wait_until
from stored_files import BLOCK_SIZE, CHECKSUM_BLOCK_SIZE, StoredFiles, get_finding_ranges

TARGET_PATH = "/shot/frame.0001.exr"
OTHER_PATH = "/shot/frame.0002.exr"
SIZES = {TARGET_PATH: MIB + 100, OTHER_PATH: MIB + 100, "/plate.dpx": 3 * MIB + 100}
# Within the fourth checksum block of an extent.
DAMAGE_OFFSET = 3 * CHECKSUM_BLOCK_SIZE + 2 * BLOCK_SIZE


def flip_bit(files, extent):
    files.flip_bit(extent.lun_index, extent.lun_offset + DAMAGE_OFFSET)


def zero_range(files, extent):
    files.write_lun(extent.lun_index, extent.lun_offset + DAMAGE_OFFSET, bytes(100 * KIB))


def lose_write(files, extent):
    files.write_lun(extent.lun_index, extent.lun_offset,
                    bytes(extent.get_end_offset() - extent.lun_offset))


def tear_write(files, extent):
    """Keeps only the first sector of one block."""
    files.write_lun(extent.lun_index, extent.lun_offset + DAMAGE_OFFSET + 512,
                    bytes(BLOCK_SIZE - 512))


def misdirect_write(files, extent):
    """Moves the second checksum block to the offset of the fifth."""
    offset = extent.lun_offset + CHECKSUM_BLOCK_SIZE
    block = files.images[extent.lun_index][offset:offset + CHECKSUM_BLOCK_SIZE]
    files.write_lun(extent.lun_index, offset, bytes(CHECKSUM_BLOCK_SIZE))
    files.write_lun(extent.lun_index, offset + 3 * CHECKSUM_BLOCK_SIZE, block)


def damage_table(files, extent):
    files.flip_bit(extent.lun_index, extent.get_end_offset() - 1)


def truncate_lun(files, extent):
    os.truncate(files.lun_paths[extent.lun_index], extent.lun_offset + DAMAGE_OFFSET)


def assert_detection(cluster, files, expected_ranges, expected_kind):
    """The pass comes first, so that it finds the damage without a reader's report."""
    findings = cluster.run_pass()
    assert get_finding_ranges(findings) == expected_ranges
    assert {finding["kind"] for finding in findings} == {expected_kind}
    assert files.list_unreadable_ranges(mount_index=1) == expected_ranges
    assert cluster.run_pass() == findings
    assert cluster.run_command("fsck", check=False).returncode == 1


@pytest.mark.parametrize("inject_damage, expected_kind", [
    (flip_bit, "checksum_mismatch"), (zero_range, "checksum_mismatch"),
    (lose_write, "checksum_mismatch"), (tear_write, "checksum_mismatch"),
    (misdirect_write, "checksum_mismatch"), (damage_table, "damaged_checksum_table"),
    (truncate_lun, "read_error")])
def test_damage_is_found(cluster, inject_damage, expected_kind):
    files = StoredFiles(cluster, SIZES)
    assert cluster.run_pass() == []
    inject_damage(files, files.get_longest_extent(TARGET_PATH))
    expected_ranges = files.list_damaged_ranges()
    assert TARGET_PATH in {path for path, _, _ in expected_ranges}
    assert_detection(cluster, files, expected_ranges, expected_kind)


def test_valid_extent_of_previous_owner_is_found(start_cluster):
    cluster = start_cluster(size="16M", arena_size="8M", block_servers=1)
    old_files = StoredFiles(cluster, {f"/old/{index}": MIB + 100 for index in range(14)})
    shutil.rmtree(old_files.get_local_path("/old"))
    wait_until(lambda: cluster.get_free_bytes() == 16 * MIB, "the files were reclaimed")
    cluster.restart_mounts([0])
    files = StoredFiles(cluster, {TARGET_PATH: MIB + 100})
    [extent] = files.extents
    assert any((old.lun_index, old.lun_offset, old.length)
               == (extent.lun_index, extent.lun_offset, extent.length) for old in old_files.extents)

    files.write_lun(extent.lun_index, extent.lun_offset,
                    old_files.images[extent.lun_index][extent.lun_offset:extent.get_end_offset()])
    assert_detection(cluster, files, [(TARGET_PATH, 0, extent.length)], "checksum_mismatch")


def create_bad_sector(cluster):
    """Returns the files, the path whose removal repairs the sector, and the affected ranges."""
    cluster.preload_library("libbad_sectors.so", cluster.get_names("block"))
    files = StoredFiles(cluster, SIZES)
    extent = files.get_longest_extent(TARGET_PATH)
    flag_path = files.lun_paths[extent.lun_index].with_suffix(".img.bad-sector")
    flag_path.write_text(str(extent.lun_offset + DAMAGE_OFFSET))
    start = extent.file_offset + 3 * CHECKSUM_BLOCK_SIZE
    return files, flag_path, [(TARGET_PATH, start, start + CHECKSUM_BLOCK_SIZE)]


def test_device_read_error_is_found_until_it_ends(cluster):
    files, flag_path, expected_ranges = create_bad_sector(cluster)
    assert_detection(cluster, files, expected_ranges, "read_error")
    flag_path.unlink()
    assert cluster.run_pass() == []
    assert files.list_unreadable_ranges(mount_index=1) == []


def test_transient_error_of_reader_is_recorded_and_closes_without_a_pass(cluster):
    cluster.run_pass()
    cluster.run_command("scrub", "pause")
    files, flag_path, expected_ranges = create_bad_sector(cluster)
    assert files.list_unreadable_ranges(mount_index=1) == expected_ranges
    findings = wait_until(cluster.get_findings, "the reader's report was recorded")
    assert {(item["path"], item["kind"]) for item in findings} == {(TARGET_PATH, "read_error")}
    pass_id = cluster.get_scrub_status()["pass_id"]

    flag_path.unlink()
    cluster.run_command("scrub", "resume")
    wait_until(lambda: not cluster.get_findings(), "the finding closed")
    assert cluster.get_scrub_status()["pass_id"] == pass_id


def test_new_extent_is_verified_without_a_pass(cluster):
    cluster.run_pass()
    pass_id = cluster.get_scrub_status()["pass_id"]
    cluster.run_command("scrub", "pause")
    wait_until(lambda: "scrubbing is paused" in cluster.read_log("scrubber-0"), "the pause began")
    files = StoredFiles(cluster, SIZES)
    flip_bit(files, files.get_longest_extent(TARGET_PATH))
    cluster.run_command("scrub", "resume")
    findings = wait_until(cluster.get_findings, "the damage was found")
    assert get_finding_ranges(findings) == files.list_damaged_ranges()
    assert cluster.get_scrub_status()["pass_id"] == pass_id


def test_finding_follows_rename_and_closes_with_its_data(cluster):
    files = StoredFiles(cluster, SIZES)
    for path in (TARGET_PATH, OTHER_PATH):
        flip_bit(files, files.get_longest_extent(path))
    rewritten, deleted = cluster.run_pass()

    new_name = b"caf\xe9 \"1\"\n"
    new_directory = cluster.get_mount_path(0) / os.fsdecode(new_name)
    (cluster.get_mount_path(0) / "shot").rename(new_directory)
    renamed = cluster.get_findings()[0]
    expected_path = b"/" + new_name + b"/frame.0001.exr"
    assert base64.b64decode(renamed.pop("path_base64")) == expected_path
    assert renamed == rewritten | {"path": expected_path.decode(errors="replace")}
    assert len(cluster.run_command("scrub", "findings").stdout.splitlines()) == 2

    with open(new_directory / "frame.0001.exr", "r+b") as file:
        file.seek(rewritten["offset"])
        file.write(bytes(rewritten["length"]))
    assert [finding["lun_offset"] for finding in cluster.get_findings()] == [deleted["lun_offset"]]
    (new_directory / "frame.0002.exr").unlink()
    assert cluster.get_findings() == []
    assert cluster.run_pass() == []
    cluster.assert_clean_fsck()


def test_fsck_reports_hole_in_referenced_data(cluster):
    files = StoredFiles(cluster, SIZES)
    cluster.kill("scrubber-0")
    cluster.assert_clean_fsck()
    extent = files.get_longest_extent(TARGET_PATH)
    lun_path = files.lun_paths[extent.lun_index]
    truncate_lun(files, extent)
    os.truncate(lun_path, len(files.images[extent.lun_index]))
    result = cluster.run_command("fsck", check=False)
    assert result.returncode == 1
    assert "has lost data" in result.stdout and TARGET_PATH in result.stdout


def inject_random_damage(files, generator):
    """Damages data, a table or unused space. Returns the LUN index, the offset and the length."""
    extent = generator.choice(files.extents)
    image = files.images[extent.lun_index]
    offset = generator.choice([generator.randrange(extent.lun_offset, extent.get_table_offset()),
                               generator.randrange(extent.lun_offset, extent.get_table_offset()),
                               generator.randrange(extent.get_table_offset(),
                                                   extent.get_end_offset()),
                               generator.randrange(RESERVED_AREA_SIZE, len(image))])
    length = min(generator.choice([1, 512, BLOCK_SIZE, 100 * KIB]), len(image) - offset)
    source = generator.choice(files.extents)
    data = generator.choice([
        bytes([image[offset] ^ 1 << generator.randrange(8)]), bytes(length),
        generator.randbytes(length),
        files.images[source.lun_index][source.lun_offset:source.lun_offset + length]])
    files.write_lun(extent.lun_index, offset, data)
    return extent.lun_index, offset, len(data)


def test_1000_random_injections_give_exactly_the_expected_findings(cluster):
    generator = random.Random(1)
    files = StoredFiles(cluster, {f"/{index % 7}/{index}": generator.randrange(1, 128) * BLOCK_SIZE
                                  + 100 for index in range(200)})
    for _ in range(10):
        changes = [inject_random_damage(files, generator) for _ in range(100)]
        expected_ranges = files.list_damaged_ranges()
        assert len(expected_ranges) > 40
        assert get_finding_ranges(cluster.run_pass()) == expected_ranges
        for lun_index, offset, length in changes:
            files.write_lun(lun_index, offset, files.images[lun_index][offset:offset + length])
    assert cluster.run_pass() == []
    assert files.list_unreadable_ranges(mount_index=1) == []
