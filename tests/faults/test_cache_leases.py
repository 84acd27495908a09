"""P2 and I8: a mount that missed a recall serves nothing from its cache."""

import errno
import os

import pytest

from farm_load import FarmLoad
from file_agent import FileAgent
from tcp_proxy import FORWARD, HOLD

MODE_INDEX = 0  # Of st_mode in the tuple of os.stat().


@pytest.mark.parametrize("is_paused", [True, False], ids=["paused", "cut_off"])
def test_silent_mount_returns_nothing_stale(start_cluster, is_paused):
    cluster = start_cluster()
    # The mount must not be suspended, or EIO would hide a stale cache.
    cluster.set_timers(membership_lease="300s")
    network = cluster.insert_proxies([0])
    load = FarmLoad(cluster)
    silent_path, other_path = cluster.get_mount_path(0), cluster.get_mount_path(1)
    for name in ["removed", "rewritten", "protected"]:
        (other_path / name).write_bytes(b"old")
    (other_path / "listed").mkdir()
    (other_path / "latest").symlink_to("old")
    agents = [FileAgent(cluster) for _ in range(6)]
    descriptor = agents[0].run_call("open", silent_path / "rewritten", os.O_RDONLY)
    calls = [("read_data", descriptor, 3), ("stat", silent_path / "removed"),
             ("stat", silent_path / "created"), ("stat", silent_path / "protected"),
             ("listdir", silent_path / "listed"), ("readlink", silent_path / "latest")]
    for agent, call in 2 * list(zip(agents, calls)):
        agent.try_call(*call)

    cluster.pause("mount-0") if is_paused else network.store.set_policy(HOLD)
    (other_path / "rewritten").write_bytes(b"new")
    (other_path / "removed").unlink()
    (other_path / "created").touch()
    (other_path / "protected").chmod(0o600)
    (other_path / "listed" / "entry").touch()
    (other_path / "staged").symlink_to("new")
    (other_path / "staged").rename(other_path / "latest")
    for agent, call in zip(agents, calls):
        agent.start_call(*call)
    assert cluster.get_counter("metadata_server.recall_expired") > 0
    cluster.resume("mount-0") if is_paused else network.store.set_policy(FORWARD)

    contents, removed, created, protected, listing, link = [
        agent.wait_for_outcome() for agent in agents]
    assert contents.value == b"new".hex()
    assert removed.error_number == errno.ENOENT
    assert created.error_number == 0
    assert protected.value[MODE_INDEX] & 0o777 == 0o600
    assert listing.value == ["entry"]
    assert link.value == "new"
    load.wait_for_frames()
    load.stop()
    assert cluster.get_fences() == []
