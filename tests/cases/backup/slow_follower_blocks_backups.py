"""One follower with a slow link fails every backup, `fsck` and scrub pass."""

import contextlib
import os
import signal
import socket
import threading
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster


BYTES_PER_SECOND = 100 << 20 if IS_CONTROL else 100 << 10


def forward_bytes(source, destination):
    with contextlib.suppress(OSError), destination:
        while data := source.recv(16384):
            destination.sendall(data)
            time.sleep(len(data) / BYTES_PER_SECOND)


def serve_proxy(listener, target_address):
    host, port = target_address.split(":")
    with contextlib.suppress(OSError):
        while True:
            client, _ = listener.accept()
            server = socket.create_connection((host, int(port)))
            for pair in ((client, server), (server, client)):
                threading.Thread(target=forward_bytes, args=pair, daemon=True).start()


def run_case():
    with start_cluster(mounts=1, size="64M") as cluster, socket.create_server(
        ("127.0.0.1", 0)
    ) as listener:
        # Fills one 512 KiB chunk of the snapshot, as a few thousand files do.
        for index in range(10):
            path = cluster.get_mount_path(0) / f"frame-{index}"
            path.touch()
            os.setxattr(path, "user.data", bytes(60000))
        cluster.run_command("transfer-leadership", "metadata-2")
        address = cluster.get_address("metadata-0")
        threading.Thread(target=serve_proxy, args=(listener, address), daemon=True).start()
        config_path = cluster.write_config_variant(
            "proxied.toml", {address: f"127.0.0.1:{listener.getsockname()[1]}"}
        )
        cluster.kill("scrubber-0", signal_number=signal.SIGTERM)
        cluster.start_process("scrubber-0", config_path)
        cluster.config_path = config_path

        cluster.run_command("wait-healthy")
        pass_id = cluster.run_json_command("scrub", "run")["pass_id"]
        exit_codes = [
            run_and_print(cluster, "backup", "create", cluster.directory / "backup").returncode
            for _ in range(2)
        ] + [run_and_print(cluster, "fsck").returncode]
        time.sleep(5)
        status = cluster.run_json_command("scrub", "status")
        print(
            f"pass_id={pass_id} state={status['state']} "
            f"is_check_pending={status['is_check_pending']}"
        )
        assert cluster.get_leader() == "metadata-2"
        assert_correct(not any(exit_codes))
        assert_correct(not status["is_check_pending"])


if __name__ == "__main__":
    run_and_exit(run_case)
