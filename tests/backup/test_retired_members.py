"""Retirements outlive a restore, because the LUNs store them."""

import signal

import pytest

from backup_cluster import BackupCluster
from harness import wait_until


def list_retired_names(cluster: BackupCluster) -> list[str]:
    return [member["name"] for member in cluster.run_json_command("member", "list-retired")]


def test_restore_applies_later_retirements_and_allowances(cluster: BackupCluster) -> None:
    cluster.kill("mount-1", "scrubber-0", signal_number=signal.SIGTERM)
    cluster.run_command("member", "retire", "mount-1")
    path = cluster.create_backup()
    cluster.run_command("member", "allow", "mount-1")
    cluster.run_command("keygen", "--scrubber", "scrubber-1")
    cluster.start_process("scrubber-1")
    wait_until(lambda: "joined" in cluster.read_log("scrubber-1"), "scrubber-1 joined")
    cluster.kill("scrubber-1", signal_number=signal.SIGTERM)
    cluster.run_command("member", "retire", "scrubber-1", "--force")

    cluster.destroy_store()
    for name in cluster.get_names("block-"):
        cluster.kill(name)
        cluster.start_process(name)
    wait_until(lambda: cluster.restore_backup(path, check=False).returncode == 0, "the restore ran")
    cluster.adopt_and_start()
    assert list_retired_names(cluster) == ["scrubber-1"]
    cluster.run_command("fsck")
    cluster.run_command("member", "allow", "scrubber-1")
    assert list_retired_names(cluster) == []


@pytest.mark.parametrize("has_leader_change", [False, True])
def test_restore_keeps_an_allowance(cluster: BackupCluster, has_leader_change: bool) -> None:
    cluster.kill("mount-1", signal_number=signal.SIGTERM)
    cluster.run_command("member", "retire", "mount-1")
    path = cluster.create_backup()
    if has_leader_change:
        # The list changes to an empty one in a term that cannot store it.
        cluster.kill(*cluster.get_names("block-"))
        cluster.run_command("member", "allow", "mount-1", "--timeout", "1s", check=False)
        assert list_retired_names(cluster) == []
        cluster.stop_store()
        cluster.start()
    cluster.run_command("member", "allow", "mount-1")

    cluster.destroy_store()
    cluster.restore_backup(path)
    cluster.run_command("backup", "adopt", "--all")
    cluster.start_store()
    assert list_retired_names(cluster) == []
