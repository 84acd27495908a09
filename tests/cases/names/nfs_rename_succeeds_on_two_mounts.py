"""The same rename succeeds on two mounts that the kernel's NFS server exports (P2).

The kernel needs that server, as those of scripts/test-kernel.sh have. --control exports one mount.
"""

import contextlib
import fcntl
import os
import random
import socket
import socketserver
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from c_library import LIBC
from case_setup import IS_CONTROL, TRIGGER_NOT_REACHED, assert_correct, run_and_exit, start_mounts

JOB_COUNT = 200
SERVER_DIRECTORY = Path("/proc/fs/nfsd")
CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000
SIOCSIFFLAGS, IFF_UP = 0x8914, 1
# insecure, no_subtree_check and fsid.
EXPORT_FLAGS = 0x2402
EXPIRY = 2**31 - 1
NFS_PROGRAM, RENAME_PROCEDURE = 100003, 14
NFS3_OK, NFS3ERR_NOENT = 0, 2


def send_record(connection, record):
    connection.sendall(struct.pack(">I", 1 << 31 | len(record)) + record)


def receive_record(connection):
    length = int.from_bytes(connection.recv(4, socket.MSG_WAITALL)[1:], "big")
    return connection.recv(length, socket.MSG_WAITALL)


class PortMapper(socketserver.BaseRequestHandler):
    """Accepts each registration of the server."""

    def handle(self):
        with contextlib.suppress(ConnectionError):
            while call := receive_record(self.request):
                send_record(self.request, call[:4] + struct.pack(">I16xI", 1, 1))


def start_server():
    """Starts an NFS 3 server in a new network namespace that has only the loopback interface."""
    assert LIBC.unshare(CLONE_NEWNS | CLONE_NEWNET) == 0
    with socket.socket() as control:
        fcntl.ioctl(control, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))
    # The empty /run keeps the server from registering with the machine's port mapper.
    for arguments in (["--make-rprivate", "/"], ["-t", "tmpfs", "tmpfs", "/run"],
                      ["-t", "nfsd", "nfsd", SERVER_DIRECTORY]):
        subprocess.run(["mount", *arguments], check=True)
    port_mapper = socketserver.ThreadingTCPServer(("127.0.0.1", 111), PortMapper)
    port_mapper.daemon_threads = True
    threading.Thread(target=port_mapper.serve_forever, daemon=True).start()
    for name, value in (("versions", "+3 -4"), ("portlist", "tcp 2049"), ("threads", 4)):
        (SERVER_DIRECTORY / name).write_text(f"{value}\n")


def get_file_handle(path):
    with open(SERVER_DIRECTORY / "filehandle", "r+b", buffering=0) as file:
        file.write(f"client {path} 64\n".encode())
        return bytes.fromhex(file.read(256).decode().removeprefix("\\x"))


def export_mount(path, export_id):
    """Fills the server's caches as mountd would. Returns the handles of both directories."""
    identifier = struct.pack("I", export_id).hex()
    for name, line in (
            ("auth.unix.ip", f"nfsd 127.0.0.1 {EXPIRY} client"),
            ("auth.unix.gid", f"0 {EXPIRY} 0"),
            ("nfsd.export", f"client {path} {EXPIRY} {EXPORT_FLAGS} 0 0 {export_id}"),
            ("nfsd.fh", f"client 1 \\x{identifier} {EXPIRY} {path}")):
        Path(f"/proc/net/rpc/{name}/channel").write_text(line + "\n")
    return [get_file_handle(f"{path}/{name}") for name in ("queued", "running")]


def encode_string(string):
    return struct.pack(">I", len(string)) + string + bytes(-len(string) % 4)


def claim_jobs(handles, barrier):
    """Returns the number of successful renames from queued/N to running/N."""
    claim_count = 0
    with socket.create_connection(("127.0.0.1", 2049)) as connection:
        for index in range(JOB_COUNT):
            # With the AUTH_SYS credentials of root.
            call = struct.pack(">8I28x", index, 0, 2, NFS_PROGRAM, 3, RENAME_PROCEDURE, 1, 20)
            for handle in handles:
                call += encode_string(handle) + encode_string(str(index).encode())
            barrier.wait(timeout=60)
            time.sleep(random.random() * 0.05)
            send_record(connection, call)
            (status,) = struct.unpack_from(">24xI", receive_record(connection))
            assert status in (NFS3_OK, NFS3ERR_NOENT), f"index={index} status={status}"
            claim_count += status == NFS3_OK
    return claim_count


def check_exports(a, b):
    start_server()
    try:
        exports = [export_mount(a, 1)]
        exports.append(exports[0] if IS_CONTROL else export_mount(b, 2))
        barrier = threading.Barrier(len(exports))
        with ThreadPoolExecutor() as executor:
            claim_count = sum(executor.map(lambda handles: claim_jobs(handles, barrier), exports))
    finally:
        (SERVER_DIRECTORY / "threads").write_text("0\n")
    print(f"successful renames: {claim_count}, expected {JOB_COUNT}")
    assert_correct(claim_count == JOB_COUNT)


def check_renames():
    if "nfsd" not in Path("/proc/filesystems").read_text().split():
        raise SystemExit(TRIGGER_NOT_REACHED)
    with start_mounts("--size", "64M") as (_, a, b):
        os.mkdir(a + "/queued")
        os.mkdir(a + "/running")
        for index in range(JOB_COUNT):
            (os.mknod if index % 5 else os.mkdir)(f"{a}/queued/{index}")
        # The daemons must be unmounted from the original namespaces.
        if (pid := os.fork()) == 0:
            try:
                run_and_exit(lambda: check_exports(a, b))
            except SystemExit as result:
                os._exit(result.code)
        raise SystemExit(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]))


if __name__ == "__main__":
    run_and_exit(check_renames)
