"""A block server has moved, and another program listens at its former address. The replicas keep
their configuration files, as documented. After a restart of all replicas no leader is elected,
although every process runs and the block server announces its address (C1).
"""

import http.server
import signal
import threading
import time
from contextlib import ExitStack

from administration import choose_address, edit_config
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


def start_http_server(address: str, cleanups: ExitStack) -> None:
    host, port = address.split(":")
    server = cleanups.enter_context(
        http.server.ThreadingHTTPServer((host, int(port)), http.server.BaseHTTPRequestHandler))
    threading.Thread(target=server.serve_forever, daemon=True).start()
    cleanups.callback(server.shutdown)


def run_case() -> None:
    """--control refuses connections to the former address."""
    with start_cluster(mounts=0, size="64M", block_servers=1) as cluster, ExitStack() as cleanups:
        cluster.run_command("wait-healthy")
        former_address = cluster.get_address("block-0")
        replica_config_path = cluster.write_config_variant("replicas.toml", {})
        cluster.kill("block-0", signal_number=signal.SIGTERM)
        with edit_config(cluster) as config:
            config["block_servers"][0]["address"] = choose_address(cluster, 50)
        cluster.start_process("block-0")
        cluster.run_command("wait-healthy")
        if not IS_CONTROL:
            start_http_server(former_address, cleanups)

        names = cluster.get_names("metadata-")
        cluster.kill(*names, signal_number=signal.SIGTERM)
        for name in names:
            cluster.start_process(name, replica_config_path)
        deadline = time.monotonic() + 30
        while not (status := cluster.get_status())["leader"] and time.monotonic() < deadline:
            time.sleep(0.2)
        print([(server["name"], server["state"], server.get("problem"))
               for server in status["metadata_servers"] + status["block_servers"]])
        assert_correct(status["leader"])


if __name__ == "__main__":
    run_and_exit(run_case)
