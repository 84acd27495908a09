"""The documented replacement of the only replica fails, because the edited file names no current
replica.
"""

import socket

import harness
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


def run_case():
    """--control replaces one of three replicas by the same steps."""
    with start_cluster(mounts=1, size="256M", metadata_servers=3 if IS_CONTROL else 1) as cluster:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            new_address = f"127.0.0.1:{listener.getsockname()[1]}"
        # Steps 1 to 3 of docs/operations.md, "Replace, add or remove replicas".
        config_path = cluster.write_config_variant(
            "new.toml",
            {'"metadata-0"': '"metadata-3"', cluster.get_address("metadata-0"): new_address},
        )
        cluster.start_process("metadata-3", config_path)
        harness.wait_until(
            lambda: "started" in cluster.read_log("metadata-3"), "metadata-3 started"
        )
        result = harness.run_arenafs(
            "replica",
            "replace",
            "metadata-0",
            "metadata-3",
            "--timeout",
            "30s",
            "--config",
            config_path,
            check=False,
        )
        print(f"exit code {result.returncode}\n{result.stdout}{result.stderr}")
        assert_correct(result.returncode == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
