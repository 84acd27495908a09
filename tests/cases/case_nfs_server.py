"""Runs the shipped export and unit with the kernel's NFS server, after enter_private_namespaces().

The kernel needs that server, as those of scripts/test-kernel.sh have.
"""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

from case_exports import NfsClient, NfsError
from case_setup import TRIGGER_NOT_REACHED, start_cluster
from harness import REPOSITORY, wait_until

RECOVERY_TIMEOUT_SECONDS = 90
# The commands of nfs-server.service.
STOP_SERVER = "rpc.nfsd 0; exportfs -au; exportfs -f"
START_SERVER = "exportfs -r; rpc.nfsd --no-nfs-version 3 --grace-time 10"


def read_packaged_file(name, export_root):
    text = (REPOSITORY / "packaging" / name).read_text()
    return re.sub(r"(?<!\S)/arenafs\b", f"{export_root}/arenafs", text)


class NfsGateway:
    """Exports the first mount. A shell loop stands in for systemd."""

    def __init__(self, cluster):
        self.cluster = cluster
        self._service = None
        export_root = cluster.directory / "export"
        export_root.mkdir()
        unit = read_packaged_file("systemd/arenafs-nfs@.service", export_root).replace(
            "%f", str(cluster.get_mount_path(0)))
        self._start_commands = " && ".join(re.findall(r"^ExecStart(?:Pre)?=(.*)", unit, re.M))
        self._stop_commands = "; ".join(re.findall(r"^ExecStopPost=-(.*)", unit, re.M))
        subprocess.run(
            ["sh", "-ec", "mkdir /run/upper /run/work; mount -t nfsd nfsd /proc/fs/nfsd; "
             "mount -t overlay -o lowerdir=/etc,upperdir=/run/upper,workdir=/run/work overlay /etc;"
             "mount --mkdir -t tmpfs tmpfs /var/lib/nfs; touch /var/lib/nfs/etab; "
             "rm -rf /etc/exports.d"], check=True)
        Path("/etc/exports").write_text(
            f"{export_root} 127.0.0.1(ro,no_subtree_check,fsid=0)\n"
            + read_packaged_file("exports/arenafs.exports", export_root))
        cluster.start_child("rpc.mountd", "--foreground", "--no-nfs-version", "2",
                            "--no-nfs-version", "3")

    def start_service(self):
        self._service = self.cluster.start_child(
            "sh", "-c", f"systemctl() {{ {STOP_SERVER}; {START_SERVER}; }}; {START_SERVER}; "
            f"while :; do {self._start_commands}; {self._stop_commands}; sleep 2; done",
            env=os.environ | {"LC_ALL": "C"}, stdout=subprocess.DEVNULL, start_new_session=True)

    def stop_service(self):
        if self._service.poll() is None:
            os.killpg(self._service.pid, signal.SIGKILL)
        self._service.wait()
        subprocess.run(["sh", "-c", f"{self._stop_commands}; {STOP_SERVER}"])


def wait_for_client(function):
    """Repeats `function` with new clients until it succeeds, and returns its result or error."""
    results = []

    def try_function():
        try:
            results.append(function(NfsClient()))
        except (NfsError, OSError) as error:
            results.append(error)
            print(f"a new client got {error!r}")
            time.sleep(1)
        return not isinstance(results[-1], Exception)

    with contextlib.suppress(AssertionError):
        wait_until(try_function, "a client succeeded", timeout=RECOVERY_TIMEOUT_SECONDS)
    return results[-1]


@contextlib.contextmanager
def start_gateway(is_mounted=True):
    """Yields an NfsGateway on a cluster with two mounts, whose root every user can write."""
    if "nfsd" not in Path("/proc/filesystems").read_text().split() or not shutil.which("rpc.nfsd"):
        raise SystemExit(TRIGGER_NOT_REACHED)
    with start_cluster(mounts=2, size="256M", paths=2) as cluster:
        cluster.get_mount_path(0).chmod(0o777)
        if not is_mounted:
            cluster.kill("mount-0", signal_number=signal.SIGTERM)
        gateway = NfsGateway(cluster)
        gateway.start_service()
        try:
            if is_mounted:
                # An OPEN fails during the grace period.
                error = wait_for_client(lambda client: client.write_file("probe", b""))
                assert error is None, error
            yield gateway
        finally:
            gateway.stop_service()
