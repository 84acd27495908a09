"""While fdatasync hangs on one of two block servers, mounts keep sending it writes, and write
fails.
"""

import contextlib
import os
import signal
import subprocess
import time

from case_calls import read_file
from case_setup import ARENAFS, IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster


FILE_SIZE = 1024 * MIB
# For all stalls together. The docs promise one of 3 s. Without this limit, write gives EIO after
# about 4 minutes.
MAX_STALL_SECONDS = 20


def restart_with_stalled_sync(cluster, name):
    """Restarts the server on a disk whose page cache accepts writes and whose fdatasync never
    returns.
    """
    os.kill(cluster.get_pid(name), signal.SIGTERM)
    time.sleep(2.5)
    library_path = os.path.join(os.path.dirname(ARENAFS), "libslow_disk.so")
    os.stat(library_path)
    bytes_per_second = 10**12 if IS_CONTROL else 100
    environment = os.environ | {
        "LD_PRELOAD": library_path,
        "ARENAFS_DISK_MODE": "cached",
        "ARENAFS_DISK_BYTES_PER_SECOND": str(bytes_per_second),
    }
    server = subprocess.Popen(
        [ARENAFS, "block-server", "--config", "arenafs.toml", "--name", name],
        cwd=cluster.directory,
        env=environment,
        stderr=subprocess.DEVNULL,
    )
    time.sleep(1)
    return server


def run_case():
    # Small arenas let a file of 1 GiB take as many grants as one of 64 GiB does by default.
    with start_cluster(mounts=1, size="64G", arena_size="16M") as cluster:
        server = restart_with_stalled_sync(cluster, "block-0")
        data = os.urandom(MIB)
        stalls = []
        descriptor = os.open(cluster.get_mount_path(0) / "cache", os.O_WRONLY | os.O_CREAT)
        try:
            for _ in range(FILE_SIZE // MIB):
                start_time = time.monotonic()
                try:
                    os.write(descriptor, data)
                finally:
                    stalls.append(time.monotonic() - start_time)
                if sum(stall for stall in stalls if stall > 1) > MAX_STALL_SECONDS:
                    break
        except OSError as error:
            print(f"write failed: {error.strerror}")
        finally:
            server.kill()
            with contextlib.suppress(OSError):
                os.close(descriptor)
        print(
            f"{len(stalls)} writes of 1 MiB; seconds of those over 1 s:",
            *(f"{stall:.1f}" for stall in stalls if stall > 1),
        )
        log = read_file(cluster.directory / "log/mount-0.log").decode()
        print(*[line for line in log.splitlines() if "lun_id=0 takes" in line][:4], sep="\n")
    assert_correct(sum(stall for stall in stalls if stall > 1) <= MAX_STALL_SECONDS)


if __name__ == "__main__":
    run_and_exit(run_case)
