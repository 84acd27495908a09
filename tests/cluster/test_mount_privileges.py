"""A mount daemon that could not inspect its callers refuses to start."""

import os
import subprocess

import pytest

from harness import ARENAFS, TIMEOUT_SECONDS

# A command prefix, and the requirement that it withdraws.
RESTRICTIONS = [
    (("unshare", "--pid", "--kill-child"), "the initial PID namespace"),
    (("unshare", "--pid", "--kill-child", "--mount-proc"), "the initial PID namespace"),
    (("unshare", "--map-root-user"), "the initial user namespace"),
    *((("setpriv", f"--bounding-set=-{name}"), f"CAP_{name.upper()}")
      for name in ("sys_admin", "sys_ptrace", "dac_read_search"))]

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


def expect_refusals(*arguments):
    for prefix, requirement in RESTRICTIONS:
        result = subprocess.run([*prefix, ARENAFS, *arguments], capture_output=True, text=True,
                                timeout=TIMEOUT_SECONDS)
        assert result.returncode == 1, result.stderr
        assert f"cannot mount without {requirement}" in result.stderr
        assert "--privileged --pid=host" in result.stderr


def test_cluster_up_refuses_before_it_creates_its_directory(create_cluster):
    cluster = create_cluster()
    expect_refusals("cluster", "up", cluster.directory)
    assert not cluster.directory.exists()


def test_refused_mount_does_not_fence_the_holder_of_its_name(start_cluster, scratch_directory):
    cluster = start_cluster(mounts=1, size="64M")
    mount_point = scratch_directory / "other"
    mount_point.mkdir()
    expect_refusals("mount", "--config", cluster.config_path, "--name", "mount-0", mount_point)
    assert not os.path.ismount(mount_point)
    assert cluster.get_status()["fence_count"] == 0
