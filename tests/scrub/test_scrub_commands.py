"""The control of passes, their progress, and fsck."""

import signal
import subprocess

import pytest

from fault_cluster import MIB
from harness import ARENAFS, TIMEOUT_SECONDS, expect_failure, wait_until
from stored_files import StoredFiles, get_finding_ranges

SIZES = {f"/plate-{index}": MIB + 100 for index in range(48)}


def start_slow_pass(cluster):
    """Returns the process of `scrub run --wait`, once the pass has made progress."""
    cluster.run_pass()
    old_pass_id = cluster.get_scrub_status()["pass_id"]
    cluster.run_command("scrub", "set", "--cap", "2MB")
    process = cluster.start_child(ARENAFS, "scrub", "run", "--wait", "--config",
                                  cluster.config_path, stdout=subprocess.PIPE)

    def has_progress():
        status = cluster.get_scrub_status()
        return status["pass_id"] > old_pass_id and status["verified_bytes"] > 0

    wait_until(has_progress, "the pass made progress")
    return process


def finish_pass(cluster, process):
    """Asserts that the pass counted each byte once, and returns the output of `process`."""
    cluster.run_command("scrub", "set", "--cap", 0)
    output, _ = process.communicate(timeout=TIMEOUT_SECONDS)
    status = cluster.get_scrub_status()
    assert status["verified_bytes"] == status["total_bytes"] > sum(SIZES.values())
    return output


def test_defaults(cluster):
    wait_until(lambda: cluster.get_scrub_status()["completed_pass_count"], "the first pass ended")
    status = cluster.get_scrub_status()
    assert (status["state"], status["scrubbers"]) == ("idle", ["scrubber-0"])
    assert status["bytes_per_second"] == 1_500_000_000
    assert "1.5 GB/s" in cluster.run_command("scrub", "status").stdout


def test_pass_survives_pause_and_crashes(cluster):
    StoredFiles(cluster, SIZES)
    process = start_slow_pass(cluster)
    assert "time left" in cluster.run_command("scrub", "status").stdout
    cluster.run_command("scrub", "pause")
    cluster.kill("scrubber-0", cluster.get_leader())
    cluster.start()
    paused_status = cluster.get_scrub_status()
    assert paused_status["state"] == "paused" and paused_status["verified_bytes"] > 0

    cluster.run_command("scrub", "set", "--cap", 0)
    with pytest.raises(subprocess.TimeoutExpired):
        process.wait(timeout=1)
    assert cluster.get_scrub_status()["verified_bytes"] == paused_status["verified_bytes"]
    cluster.run_command("scrub", "resume")
    assert "time left" in finish_pass(cluster, process)
    assert process.returncode == 0
    assert cluster.get_scrub_status()["pass_id"] == paused_status["pass_id"]


def test_two_scrubbers_share_a_pass(cluster):
    files = StoredFiles(cluster, SIZES)
    cluster.run_command("keygen", "--scrubber", "scrubber-1")
    cluster.start_process("scrubber-1")
    wait_until(lambda: len(cluster.get_scrub_status()["scrubbers"]) == 2, "scrubber-1 joined")
    for extent in files.extents:
        files.flip_bit(extent.lun_index, extent.lun_offset)
    assert get_finding_ranges(cluster.run_pass()) == files.list_damaged_ranges()
    for name in ("scrubber-0", "scrubber-1"):
        assert "CHECKSUM_MISMATCH" in cluster.read_log(name)

    process = start_slow_pass(cluster)
    cluster.kill("scrubber-0", signal_number=signal.SIGTERM)
    finish_pass(cluster, process)
    assert process.returncode == 1


def test_unreachable_lun_delays_the_pass_and_gives_no_finding(start_cluster):
    # With a second path, the LUNs would be reachable again after 2 s.
    cluster = start_cluster(paths=1)
    StoredFiles(cluster, SIZES)
    process = start_slow_pass(cluster)
    cluster.kill("block-1")
    cluster.run_command("scrub", "set", "--cap", 0)
    pending_ids = {lun["id"] for lun in cluster.load_config()["block_servers"][1]["luns"]}
    wait_until(lambda: set(cluster.get_scrub_status()["pending_lun_ids"]) <= pending_ids,
               "the other LUNs were verified")
    expect_failure("fsck", "--config", cluster.config_path, message="written ranges of LUN")
    assert process.poll() is None
    cluster.start()
    finish_pass(cluster, process)
    assert process.returncode == 0


@pytest.mark.long
def test_wait_without_scrubber_exits_with_2(cluster):
    cluster.kill("scrubber-0", signal_number=signal.SIGTERM)
    result = cluster.run_command("scrub", "run", "--wait", check=False)
    assert result.returncode == 2 and "no scrubber is live" in result.stderr


def test_fsck_names_a_replica_that_it_cannot_compare(cluster):
    assert "compared_replica_count=3" in cluster.run_command("fsck").stdout
    cluster.kill("metadata-1")
    result = cluster.run_command("fsck")
    assert "compared_replica_count=2" in result.stdout and "metadata-1" in result.stderr


@pytest.mark.parametrize("arguments, message", [
    ((), "At least 1 option"), (("--cap", "fast"), "fast"), (("--cap", "-1"), "-1"),
    (("--interval", "-1"), "-1")])
def test_bad_setting_is_refused(arguments, message):
    expect_failure("scrub", "set", "--config", "arenafs.toml", *arguments, message=message)
