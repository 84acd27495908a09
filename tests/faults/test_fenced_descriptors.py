"""A fenced descriptor changes no attribute, and blocks neither paths nor later descriptors."""

import errno
import os
import stat
import sys

from fault_cluster import KIB
from file_agent import FileAgent


def test_only_the_fenced_descriptor_is_refused(start_cluster):
    cluster = start_cluster(mounts=1)
    old_job, new_job = FileAgent(cluster), FileAgent(cluster)
    path = cluster.get_mount_path(0) / "frame"
    old_descriptor = old_job.create_file(path, "frame", KIB)
    cluster.run_command("fence", "mount-0")
    cluster.wait_until_writable(0)

    new_descriptor = new_job.run_call("open", path, os.O_RDWR)
    new_job.run_call("fchmod", new_descriptor, 0o600)
    path.chmod(0o640)
    assert old_job.try_call("fchmod", old_descriptor, 0o400).error_number == errno.EIO
    assert old_job.try_call("fchown", old_descriptor, 1, 1).error_number == errno.EIO
    assert stat.S_IMODE(path.stat().st_mode) == 0o640

    assert old_job.try_call("close", old_descriptor).error_number == errno.EIO
    new_job.run_call("fchmod", new_descriptor, 0o644)


def test_inherited_descriptors_keep_their_state(start_cluster):
    cluster = start_cluster(mounts=1)
    job = FileAgent(cluster)
    path = cluster.get_mount_path(0) / "frame"
    old_descriptor = job.create_file(path, "frame", KIB)
    cluster.run_command("fence", "mount-0")
    cluster.wait_until_writable(0)
    new_descriptor = job.run_call("open", path, os.O_RDWR)

    for descriptor, mode, expected_code in ((new_descriptor, 0o600, 0), (old_descriptor, 0o400, 1)):
        job.run_call("set_inheritable", descriptor, True)
        status = job.run_call(
            "system", f"{sys.executable} -c 'import os; os.fchmod({descriptor}, {mode})' 2>&-")
        assert os.waitstatus_to_exitcode(status) == expected_code
    assert stat.S_IMODE(path.stat().st_mode) == 0o600
    job.run_call("fchmod", new_descriptor, 0o644)
