"""One of three block servers is paused. Each pass of `lun remove` for a LUN of another server joins
as a new member, gets its first grant on the paused server and fails after 30 s. So the command
moves nothing, although two servers take writes (O1, R16).

--control pauses no server.
"""

import contextlib

from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster

DATA = b"frame" * 1000


def run_case() -> None:
    with start_cluster(mounts=4, size="4G", arena_size="16M", block_servers=3, paths=1) as cluster:
        path = cluster.get_mount_path(0) / "frame"
        with contextlib.nullcontext() if IS_CONTROL else cluster.pause_processes("block-2"):
            path.write_bytes(DATA)
            # Each mount then has recent grants only on the running servers, on several LUNs.
            for mount in cluster.get_mount_paths():
                for index in range(8):
                    (mount / f"frame-{mount.name}-{index}").write_bytes(DATA)
            lun_id = cluster.run_json_command("info", path)["extents"][0]["lun_id"]
            result = run_and_print(cluster, "lun", "remove", lun_id, "--timeout", "45s")
        assert_correct(result.returncode == 0 and path.read_bytes() == DATA)


if __name__ == "__main__":
    run_and_exit(run_case)
