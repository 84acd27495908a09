"""The name service does not answer for 32 block servers. If those occupy every lookup thread,
`status` also reports a healthy server as unreachable, although its name is in /etc/hosts.

--control has 31 such names. The script has a network namespace of its own.
"""

import socket
import subprocess

from c_library import LIBC
from case_faults import enter_mount_namespace
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from harness import run_arenafs

CLONE_NEWNET = 0x40000000
HANGING_NAME_COUNT = 31 if IS_CONTROL else 32


def run_case() -> None:
    enter_mount_namespace()
    assert LIBC.unshare(CLONE_NEWNET) == 0, "unshare(CLONE_NEWNET) failed"
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with (start_cluster(mounts=0, metadata_servers=1, block_servers=HANGING_NAME_COUNT + 1,
                        size="8G", paths=1) as cluster,
          socket.socket(type=socket.SOCK_DGRAM) as silent_name_server):
        silent_name_server.bind(("127.0.0.1", 53))
        for name, text in {"hosts": f"127.0.0.1 host-{HANGING_NAME_COUNT}\n",
                           "resolv.conf": "nameserver 127.0.0.1\n"}.items():
            (cluster.directory / name).write_text(text)
            subprocess.run(["mount", "--bind", cluster.directory / name, f"/etc/{name}"],
                           check=True)
        addresses = [cluster.get_address(f"block-{index}")
                     for index in range(HANGING_NAME_COUNT + 1)]
        config_path = cluster.write_config_variant("names.toml", {
            address: f"host-{index}:{address.rpartition(':')[2]}"
            for index, address in enumerate(addresses)})
        # On a slow machine, a probe can miss the deadline of `status`.
        assert_correct(any(
            '"open_lun_ids"' in run_arenafs("status", "--json", "--config", config_path).stdout
            for _ in range(30)))


if __name__ == "__main__":
    run_and_exit(run_case)
