"""Concurrent exclusive mounts with one member name."""

import shutil
import signal

from case_setup import assert_correct, start_cluster
from harness import ARENAFS, list_mount_points, wait_until


def run_case(should_copy_keys: bool = False) -> None:
    with start_cluster(mounts=1, size="64M") as cluster:
        cluster.kill("mount-0", signal_number=signal.SIGTERM)
        paths = [cluster.directory / "exclusive" / name for name in ("first", "second")]
        for path in paths:
            path.mkdir(parents=True)
        config_paths = [cluster.config_path] * 2
        if should_copy_keys:
            key_directory = cluster.load_config()["key_directory"]
            shutil.copytree(cluster.directory / key_directory, cluster.directory / "copied-keys")
            config_paths[1] = cluster.write_config_variant(
                "copied-keys.toml", {f'"{key_directory}"': '"copied-keys"'})
        processes = [cluster.start_child(ARENAFS, "mount", "--exclusive", "--name", "mount-0",
                                         "--config", config_path, path)
                     for config_path, path in zip(config_paths, paths)]
        wait_until(lambda: all(process.poll() is not None or list_mount_points(path)
                               for process, path in zip(processes, paths)),
                   "each command mounted or exited")
        assert_correct(sum(process.poll() is None for process in processes) == 1)
