"""A group of one that started once without a file never leads after the file returns."""

import os
import signal
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


def run_case():
    """--control puts the file back before the first start."""
    with start_cluster(mounts=1, size="256M", metadata_servers=1) as cluster:
        (cluster.get_mount_path(0) / "frame").write_bytes(b"closed")
        cluster.kill("metadata-0", signal_number=signal.SIGTERM)
        directory = cluster.directory / "metadata-0"
        names_before = sorted(os.listdir(directory))
        segment_path = min(directory.glob("log-*"))
        segment_path.rename(cluster.directory / "segment")
        if not IS_CONTROL:
            cluster.start_process("metadata-0")
            time.sleep(2)
            cluster.kill("metadata-0", signal_number=signal.SIGTERM)
        (cluster.directory / "segment").rename(segment_path)
        print(f"files before: {names_before}\nfiles after: {sorted(os.listdir(directory))}")
        cluster.start_process("metadata-0")
        result = cluster.run_command("wait-healthy", "--timeout", "10s", check=False)
        print(f"wait-healthy: exit_code={result.returncode}\n{result.stderr}")
        assert_correct(result.returncode == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
