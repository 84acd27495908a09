"""The error of a lookup in an outage, with the behaviour for kernels before Linux 7.3."""

import errno
import os

import pytest

from system_calls import expect_errno


@pytest.mark.skipif(not os.path.exists("/proc/self/stack"), reason="needs /proc/PID/stack")
@pytest.mark.parametrize("kernel_features", ["baseline"], indirect=True)
@pytest.mark.cluster_flags(mounts=1)
def test_name_that_the_kernel_lacks_gives_eio(cluster, mounts):
    # The walk's check of the root is then answered from the daemon's cache.
    for _ in range(10):
        mounts[0].stat()
    with cluster.pause_processes("metadata-0", "metadata-1", "metadata-2"), expect_errno(errno.EIO):
        (mounts[0] / "absent").stat()
