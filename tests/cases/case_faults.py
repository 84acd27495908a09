"""Faults that several scripts inject."""

import contextlib
import ctypes
import errno
import os
import re
import shutil
import signal
import socket
import struct
import subprocess
import threading
import time

import harness
import tcp_proxy
from administration import edit_config
from c_library import LIBC
from case_calls import read_file
from case_setup import ARENAFS, KIB, MIB
from harness import wait_until


class FaultyDisk:
    """Mounts a one-file FUSE file system over `path`, and forwards its I/O to the covered file.

    Subclasses override read_range, write_range or sync_data. An OSError becomes the error of the
    request.
    """

    def __init__(self, path):
        self.path = path
        self.backing = os.open(path, os.O_RDWR)
        self.device = os.open("/dev/fuse", os.O_RDWR)
        options = f"fd={self.device},rootmode=100600,user_id={os.getuid()},group_id={os.getgid()}"
        if LIBC.mount(b"faulty-disk", os.fsencode(path), b"fuse", 0, options.encode()) != 0:
            raise OSError(ctypes.get_errno(), f"cannot mount over {path}")
        threading.Thread(target=self.receive_requests, daemon=True).start()

    def unmount(self):
        LIBC.umount2(os.fsencode(self.path), 3)  # MNT_FORCE | MNT_DETACH

    def read_range(self, offset, length):
        return os.pread(self.backing, length, offset)

    def write_range(self, offset, data):
        os.pwrite(self.backing, data, offset)

    def sync_data(self):
        pass

    def receive_requests(self):
        with contextlib.suppress(OSError):
            while request := os.read(self.device, MIB + 4 * KIB):
                threading.Thread(target=self.answer_request, args=[request], daemon=True).start()

    def answer_request(self, request):
        opcode, unique = struct.unpack_from("<IQ", request, 4)
        if opcode in (2, 36, 42):  # FORGET, INTERRUPT and BATCH_FORGET have no reply.
            return
        try:
            status, reply = 0, self.execute_request(opcode, memoryview(request)[40:])
        except OSError as error:
            status, reply = -error.errno, b""
        with contextlib.suppress(OSError):
            os.write(self.device, struct.pack("<IiQ", 16 + len(reply), status, unique) + reply)

    def execute_request(self, opcode, body):
        if opcode == 26:  # INIT, with ASYNC_READ, BIG_WRITES and MAX_PAGES.
            return struct.pack(
                "<IIIIHHIIH34x", 7, 31, 128 * KIB, 1 | 1 << 5 | 1 << 22, 64, 48, MIB, 1, 256
            )
        if opcode in (3, 4):  # GETATTR, SETATTR
            size = os.fstat(self.backing).st_size
            return struct.pack("<Q8xQQQ36xII12xI4x", 3600, 1, size, size // 512, 0o100600, 1, 4096)
        if opcode == 14:  # OPEN, with KEEP_CACHE.
            return struct.pack("<QI4x", 0, 2)
        if opcode == 15:  # READ
            return self.read_range(*struct.unpack_from("<QI", body, 8))
        if opcode == 16:  # WRITE
            offset, length = struct.unpack_from("<QI", body, 8)
            self.write_range(offset, body[40:40 + length])
            return struct.pack("<I4x", length)
        if opcode == 17:  # STATFS
            return bytes(80)
        if opcode == 20:  # FSYNC
            self.sync_data()
            return b""
        if opcode in (18, 25):  # RELEASE, FLUSH
            return b""
        raise OSError(errno.ENOSYS, f"opcode={opcode} is not implemented")


class WriteProtectedDisk(FaultyDisk):
    """Fails every write while `is_protected` is set."""

    def __init__(self, path, is_protected):
        self.is_protected = is_protected
        super().__init__(path)

    def write_range(self, offset, data):
        if self.is_protected.is_set():
            raise OSError(errno.EROFS, f"{self.path} is write-protected")
        super().write_range(offset, data)


@contextlib.contextmanager
def insert_write_protection(cluster):
    """Restarts the block servers on WriteProtectedDisks, and yields their `is_protected` event."""
    def list_storage_ids():
        """Returns a set for each change of the group, with the storage of its witnesses."""
        return [set(re.findall(r" witnesses \{[^}]*storage_id: (\d+)", line))
                for name in cluster.get_names("metadata-")
                for line in cluster.read_log(name).splitlines() if "changing the group" in line]

    old_ids = set().union(*list_storage_ids())
    is_protected, names = threading.Event(), cluster.get_names("block-")
    cluster.kill(*names, signal_number=signal.SIGTERM)
    with contextlib.ExitStack() as cleanups:
        for path in cluster.get_lun_paths():
            cleanups.callback(WriteProtectedDisk(str(path), is_protected).unmount)
        cleanups.callback(cluster.stop)
        cleanups.callback(is_protected.clear)
        cluster.start()
        # The files count as copies, and a change of the witnesses needs writable LUNs.
        wait_until(lambda: any(ids and not ids & old_ids for ids in list_storage_ids()),
                   "every witness changed")
        cluster.run_command("wait-healthy")
        yield is_protected


class Proxy:
    """Forwards loopback connections. Holds all bytes while is_connected is clear."""

    def __init__(self, bytes_per_second=None):
        self.is_connected = threading.Event()
        self.is_connected.set()
        self.bytes_per_second = bytes_per_second
        self.sent_byte_count = 0
        self.lock = threading.Lock()
        self.next_send_time = 0

    def add_listener(self, target_port):
        listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(
            target=self.accept_connections, args=(listener, target_port), daemon=True
        ).start()
        return listener.getsockname()[1]

    def accept_connections(self, listener, target_port):
        while True:
            client = listener.accept()[0]
            with contextlib.suppress(OSError):
                server = socket.create_connection(("127.0.0.1", target_port))
                for arguments in ((client, server, True), (server, client, False)):
                    arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self.copy_bytes, args=arguments, daemon=True).start()

    def copy_bytes(self, source, target, is_request):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                self.is_connected.wait()
                if is_request and self.bytes_per_second:
                    with self.lock:
                        self.sent_byte_count += len(data)
                        start_time = max(self.next_send_time, time.monotonic() - 0.02)
                        end_time = self.next_send_time = (
                            start_time + len(data) / self.bytes_per_second
                        )
                    time.sleep(max(0, end_time - time.monotonic()))
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


@contextlib.contextmanager
def attach_loop_devices(paths):
    """Yields a loop device for each path. Its lock is independent, as on a second host."""
    devices = []
    try:
        for path in paths:
            devices.append(
                subprocess.check_output(["losetup", "--find", "--show", path], text=True).strip()
            )
        yield devices
    finally:
        for device in devices:
            subprocess.run(["losetup", "--detach", device])


def enter_mount_namespace():
    """Gives this process and its children a private mount namespace."""
    assert LIBC.unshare(0x20000) == 0, "unshare(CLONE_NEWNS) failed"
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)


def restart_with_host_name(cluster):
    """Restarts the cluster with block-0 at the name array-host, which resolves to 127.0.0.2.

    Requires enter_mount_namespace(). Returns the path of that namespace's hosts file.
    """
    cluster.stop()
    # The lookup of an unknown name must not reach a name server.
    texts = {"hosts": "127.0.0.2 array-host\n", "nsswitch.conf": "hosts: files\n"}
    for name, text in texts.items():
        (cluster.directory / name).write_text(text)
        subprocess.run(["mount", "--bind", cluster.directory / name, f"/etc/{name}"], check=True)
    port = cluster.get_address("block-0").rpartition(":")[2]
    with edit_config(cluster) as config:
        config["block_servers"][0]["address"] = f"array-host:{port}"
    cluster.start()
    return cluster.directory / "hosts"


def restart_mount(directory, index, proxy=None, server_prefix="", command_prefix=()):
    """Restarts mount-INDEX, with the servers whose names start with server_prefix behind proxy."""
    name, mount_point = f"mount-{index}", f"{directory}/mnt/{index}"
    os.kill(int(open(f"{directory}/run/{name}.pid").read()), signal.SIGTERM)
    while mount_point + " " in open("/proc/self/mounts").read():
        time.sleep(0.05)
    time.sleep(0.5)
    config = open(directory + "/arenafs.toml").read()
    if proxy:
        config = re.sub(
            rf'(name = "{server_prefix}-\d"\naddress = "127.0.0.1:)(\d+)',
            lambda match: match[1] + str(proxy.add_listener(int(match[2]))),
            config,
        )
    with open(f"{directory}/{name}.toml", "w") as file:
        file.write(config)
    process = subprocess.Popen(
        [
            *command_prefix,
            ARENAFS,
            "mount",
            "--config",
            f"{name}.toml",
            "--name",
            name,
            mount_point,
        ],
        cwd=directory,
        stderr=open(f"{directory}/log/{name}.log", "a"),
    )
    with open(f"{directory}/run/{name}.pid", "w") as file:
        file.write(f"{process.pid}\n")
    threading.Thread(target=process.wait, daemon=True).start()
    while not os.path.ismount(mount_point):
        time.sleep(0.05)
    return process


def restart_mount_with_prefix(cluster, *prefix):
    """Replaces the daemon of mount-0 with one that the command `prefix` starts."""
    cluster.kill("mount-0", signal_number=signal.SIGTERM)
    path = cluster.get_mount_path(0)
    with open(cluster.directory / "log/mount-0.log", "a") as log:
        process = cluster.start_child(
            *prefix,
            harness.ARENAFS,
            "mount",
            "--config",
            cluster.config_path,
            "--name",
            "mount-0",
            path,
            cwd=cluster.directory,
            stdout=log,
            stderr=log,
        )
    (cluster.directory / "run/mount-0.pid").write_text(f"{process.pid}\n")
    wait_until(lambda: os.path.ismount(path), "mount-0 was mounted", 20)


def signal_block_servers(directory, signal_number):
    for name in ("block-0", "block-1"):
        os.kill(int(read_file(f"{directory}/run/{name}.pid")), signal_number)


def create_proxies(cluster, name_prefix):
    """Returns a proxy for each server with `name_prefix`, by address, and a file that uses them."""
    loop = tcp_proxy.ProxyLoop()
    proxies = {address: tcp_proxy.Proxy(loop, address)
               for address in map(cluster.get_address, cluster.get_names(name_prefix))}
    return proxies, cluster.write_config_variant(
        "proxy.toml", {f'"{address}"': f'"{proxy.address}"' for address, proxy in proxies.items()})


def restore_backup(cluster, backup_path):
    """Loses the store, and follows the restore procedure of docs/backup.md."""
    names = cluster.get_names("metadata-")
    cluster.kill(*names)
    for name in names:
        shutil.rmtree(cluster.directory / name)
    cluster.run_command("backup", "restore", backup_path, "--name", names[0])
    cluster.run_command("backup", "adopt", "--all")
    cluster.start()


def enable_log_stalls(cluster, *names):
    """Restarts the replicas in turn. Returns the directory in which a file PID stalls its disk."""
    library_path = harness.BUILD_DIRECTORY / "libdisk_stall.so"
    assert library_path.exists(), f"{library_path} is missing"
    stall_directory = cluster.directory / "stalled-disks"
    stall_directory.mkdir(exist_ok=True)
    for name in names:
        cluster.kill(name, signal_number=signal.SIGTERM)
        cluster.start_process(name, environment={
            "LD_PRELOAD": str(library_path), "ARENAFS_STALL_DIRECTORY": str(stall_directory)})
        cluster.run_command("wait-healthy")
    return stall_directory


def stall_log_disk(cluster, name):
    """Blocks the disk writes of replica `name`, and returns the file whose removal resumes them."""
    flag_path = enable_log_stalls(cluster, name) / str(cluster.get_pid(name))
    flag_path.write_text("0\n")
    os.utime(cluster.get_mount_path(0))
    harness.wait_until(
        lambda: any(
            server["name"] == name and "log write" in server["problem"]
            for server in cluster.get_status()["metadata_servers"]
        ),
        f"status reported the disk of {name}",
        timeout=20,
    )
    return flag_path
