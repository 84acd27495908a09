"""After another node has moved a directory, LOOKUPP returns its old parent (EX1, P2).

--control sends no LOOKUPP before the move.
"""

import time

from case_exports import OP_GETFH, NfsClient, enter_private_namespaces, pack_words, unpack_bytes
from case_nfs_server import start_gateway
from case_setup import IS_CONTROL, assert_correct, run_and_exit

OP_LOOKUPP = 16
WAIT_SECONDS = 2


def look_up_parent(client, handle):
    return unpack_bytes(client.call(handle, pack_words(OP_LOOKUPP), pack_words(OP_GETFH))[8:])


def run_case():
    enter_private_namespaces()
    with start_gateway() as gateway:
        cluster = gateway.cluster
        mount = cluster.get_mount_path(1)
        (mount / "draft/shot").mkdir(parents=True)
        (mount / "final").mkdir()
        client = NfsClient()
        if not IS_CONTROL:
            assert look_up_parent(client, client.look_up("draft/shot")) == client.look_up("draft")
        (mount / "draft/shot").rename(mount / "final/shot")
        time.sleep(WAIT_SECONDS)
        names = {client.look_up(name): name for name in ("draft", "final")}
        parent_name = names[look_up_parent(client, client.look_up("final/shot"))]
    print(f"the parent of final/shot is {parent_name}")
    assert_correct(parent_name == "final")


if __name__ == "__main__":
    run_and_exit(run_case)
