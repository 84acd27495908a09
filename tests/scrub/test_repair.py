"""P5: repair reclaims real orphans, and nothing else."""

import os
import random
import re
import shutil
import time

import pytest

from farm_load import SMALL_FRAMES, FarmLoad
from fault_cluster import MIB
from file_agent import FileAgent, generate_data
from harness import wait_until

# Enough for a mount to send data before it is flushed, and less than one extent.
STREAMED_SIZE = 3 * MIB
VOLUME_SIZE = 24 * MIB
# Uses every arena.
FILLING_SIZE = 22 * MIB
# A volume is busy for 1 s after a commit, and its recently used arenas are then not discarded.
IDLE_SECONDS = 1.5


@pytest.fixture
def small_cluster(start_cluster):
    """Three arenas, so freed space is reused at once. Only close commits."""
    cluster = start_cluster(mounts=3, size=VOLUME_SIZE, arena_size="8M", block_servers=1)
    cluster.set_timers(commit_interval="1h", membership_lease="120s")
    cluster.run_pass()
    return cluster


def pause_writer_before_commit(cluster):
    """Returns the agent and the descriptor of a file whose first data is on the LUN."""
    agent = FileAgent(cluster)
    descriptor = agent.run_call("open", cluster.get_mount_path(1) / "new", os.O_RDWR | os.O_CREAT)
    agent.run_call("write_data", descriptor, "new", STREAMED_SIZE)
    prefix = generate_data("new", STREAMED_SIZE)[:MIB]
    wait_until(lambda: any(prefix in path.read_bytes() for path in cluster.get_lun_paths()),
               "the data reached a LUN")
    cluster.pause("mount-1")
    assert cluster.get_free_bytes() == VOLUME_SIZE
    return agent, descriptor


def assert_writer_completes(cluster, agent, descriptor):
    cluster.assert_clean_fsck()
    cluster.resume("mount-1")
    agent.run_call("close", descriptor)
    assert (cluster.get_mount_path(2) / "new").read_bytes() == generate_data("new", STREAMED_SIZE)
    assert cluster.run_pass() == []


def delete_file_and_release_grants(cluster, name):
    (cluster.get_mount_path(0) / name).unlink()
    wait_until(lambda: cluster.get_free_bytes() == VOLUME_SIZE, "the file was reclaimed")
    cluster.restart_mounts([0])
    time.sleep(IDLE_SECONDS)


def pause_scrubber_after_scan(cluster):
    """The cap holds the scrubber after it has listed the extents and found the orphans."""
    check_count = cluster.read_log("scrubber-0").count("checked the metadata")
    cluster.run_command("scrub", "set", "--cap", 1)
    cluster.run_command("scrub", "run")
    wait_until(lambda: cluster.read_log("scrubber-0").count("checked the metadata") > check_count,
               "the scrubber scanned the metadata")
    cluster.pause("scrubber-0")


def resume_scrubber(cluster):
    """Waits for the end of the interrupted pass, or for a violation."""
    time.sleep(IDLE_SECONDS)
    cluster.run_command("scrub", "set", "--cap", 0)
    cluster.resume("scrubber-0")
    wait_until(lambda: cluster.get_scrub_status()["state"] == "idle", "the pass ended")
    cluster.assert_clean_fsck()


def create_orphans(cluster):
    (cluster.get_mount_path(0) / "old").write_bytes(generate_data("old", FILLING_SIZE))
    delete_file_and_release_grants(cluster, "old")


def test_passes_keep_uncommitted_data_of_paused_writer(small_cluster):
    agent, descriptor = pause_writer_before_commit(small_cluster)
    small_cluster.run_command("scrub", "set", "--interval", 0)
    small_cluster.wait_for_passes(10)
    assert small_cluster.get_scrub_status()["reclaimed_bytes"] == 0
    assert_writer_completes(small_cluster, agent, descriptor)


def test_stale_repair_keeps_uncommitted_data(small_cluster):
    create_orphans(small_cluster)
    pause_scrubber_after_scan(small_cluster)
    agent, descriptor = pause_writer_before_commit(small_cluster)
    # The writer's grant becomes old, by time and by log index.
    for index in range(32):
        (small_cluster.get_mount_path(0) / f"empty-{index}").touch()
    resume_scrubber(small_cluster)
    assert_writer_completes(small_cluster, agent, descriptor)
    assert small_cluster.get_counter("metadata.stale_repair_refused") > 0


@pytest.mark.parametrize("is_scrubber_fenced", [False, True], ids=["paused", "fenced"])
def test_stale_repair_keeps_committed_data(small_cluster, is_scrubber_fenced):
    create_orphans(small_cluster)
    pause_scrubber_after_scan(small_cluster)
    if is_scrubber_fenced:
        small_cluster.run_command("fence", "scrubber-0")
    data = generate_data("new", FILLING_SIZE)
    (small_cluster.get_mount_path(1) / "new").write_bytes(data)
    small_cluster.restart_mounts([1])
    resume_scrubber(small_cluster)
    assert (small_cluster.get_mount_path(2) / "new").read_bytes() == data
    assert small_cluster.run_pass() == []
    # A fenced scrubber sends the stale repair under its old generation, or after it has rejoined.
    is_refused_by_fence = re.search(r"cannot reclaim orphans: generation=\d+ is",
                                    small_cluster.read_log("scrubber-0"))
    is_refused_by_validation = small_cluster.get_counter("metadata.stale_repair_refused") > 0
    assert is_refused_by_validation or (is_scrubber_fenced and is_refused_by_fence)


def test_stale_listing_gives_no_finding(small_cluster):
    (small_cluster.get_mount_path(0) / "old").write_bytes(generate_data("old", FILLING_SIZE))
    pause_scrubber_after_scan(small_cluster)
    delete_file_and_release_grants(small_cluster, "old")
    (small_cluster.get_mount_path(0) / "new").write_bytes(generate_data("new", FILLING_SIZE))
    resume_scrubber(small_cluster)
    assert small_cluster.get_findings() == []
    assert small_cluster.get_counter("metadata.stale_verification_refused") > 0


def test_uncommitted_data_of_killed_writer_is_reclaimed(small_cluster):
    pause_writer_before_commit(small_cluster)
    small_cluster.kill("mount-1")
    small_cluster.run_command("fence", "mount-1")
    orphaned_bytes = small_cluster.count_written_bytes()
    assert orphaned_bytes >= MIB
    assert small_cluster.run_pass() == []
    assert small_cluster.count_written_bytes() == 0
    assert small_cluster.get_scrub_status()["reclaimed_bytes"] == orphaned_bytes
    assert small_cluster.get_free_bytes() == VOLUME_SIZE


@pytest.mark.parametrize("round_count", [4, pytest.param(60, marks=pytest.mark.long)])
def test_continuous_passes_under_farm_and_faults(start_cluster, round_count):
    cluster = start_cluster(mounts=3, size="64M", arena_size="1M")
    initial_free_bytes = cluster.get_free_bytes()
    cluster.run_command("scrub", "set", "--interval", 0, "--cap", 0)
    load = FarmLoad(cluster, faulty_indexes=[2], options=SMALL_FRAMES)
    generator = random.Random(1)
    for round_index in range(round_count):
        name = ["mount-2", "scrubber-0"][round_index % 2]
        with cluster.pause_processes(name):
            if round_index % 4 >= 2:
                cluster.run_command("fence", name)
            time.sleep(generator.uniform(0, 1))
        load.wait_for_frames()
        cluster.wait_for_passes(1)
    load.stop()
    load.verify_frames()
    # A false finding on a frame that was deleted since would remain in the log.
    assert "[error]" not in cluster.read_log("scrubber-0")
    assert cluster.run_pass() == []
    cluster.assert_clean_fsck()

    shutil.rmtree(cluster.get_mount_path(0) / "arenafs-bench")
    wait_until(lambda: cluster.get_free_bytes() == initial_free_bytes, "all space was freed")
    cluster.restart_mounts([0, 1, 2])
    wait_until(lambda: cluster.count_written_bytes() == 0, "all orphans were discarded")
