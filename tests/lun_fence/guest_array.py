"""A disk array on Linux's iSCSI or NVMe/TCP target, and the hosts that reach it.

Each host has two connections through proxies, and one dm-multipath device per LUN. Nothing is
removed afterwards, so this runs only in the guest of scripts/test-kernel.sh.
"""

import errno
import fcntl
import itertools
import mmap
import os
import struct
import subprocess
from dataclasses import dataclass, field
from pathlib import Path

from harness import wait_until
from lun_writers import BLOCK_SIZE
from tcp_proxy import LOOPBACK_HOST, Proxy, ProxyGroup, ProxyLoop

CONFIGFS = Path("/sys/kernel/config")
SECTOR_SIZE = 512
WRITE_DELAY_MILLISECONDS = 8000
IOC_PR_REGISTER = 0x401870c8
IOC_PR_CLEAR = 0x401070cd
ARRAY_INDEXES = itertools.count(1)


def run_program(*arguments: object) -> str:
    return subprocess.check_output(list(map(str, arguments)), text=True, timeout=60,
                                   env=os.environ | {"DM_DISABLE_UDEV": "1"}).strip()


def configure_item(directory: Path, **attributes: object) -> Path:
    """Creates a configfs item, and sets its attributes in order. a__b is the file a/b."""
    directory.mkdir(parents=True, exist_ok=True)
    for name, value in attributes.items():
        (directory / name.replace("__", "/")).write_text(str(value))
    return directory


def create_mapped_device(name: str, table: str, *options: str) -> Path:
    table_path = Path(f"/run/{name}.table")
    table_path.write_text(table)
    run_program("dmsetup", "create", name, *options, table_path)
    return Path("/dev/mapper", name)


def list_disks() -> set[str]:
    return {path.name for pattern in ("sd*", "nvme*n*") for path in Path("/dev").glob(pattern)}


@dataclass
class Host:
    name: str
    proxies: ProxyGroup = field(default_factory=ProxyGroup)
    # By connection, then by LUN.
    path_devices: list[list[Path]] = field(default_factory=list)
    # By LUN.
    devices: list[Path] = field(default_factory=list)

    def send_path_message(self, message: str) -> None:
        """Changes the state of every path in dm-multipath, as multipathd does."""
        for path_devices in self.path_devices:
            for device, path_device in zip(self.devices, path_devices):
                run_program("dmsetup", "message", device.name, 0, message, path_device)


def write_through_path(host: Host, path_index: int, block_index: int, lun_id: int = 0) -> bool:
    """Returns whether the target accepted the write, which bypasses dm-multipath."""
    descriptor = os.open(host.path_devices[path_index][lun_id], os.O_WRONLY | os.O_DIRECT)
    with mmap.mmap(-1, BLOCK_SIZE) as block, open(descriptor, "wb", buffering=0) as device:
        block.write(host.name.encode() * BLOCK_SIZE)
        device.seek(block_index * BLOCK_SIZE)
        try:
            return device.write(block) == BLOCK_SIZE
        except OSError as error:
            assert error.errno in (errno.EBADE, errno.EIO)
            return False


def clear_reservation(device: Path) -> None:
    """Removes every key, as the restart of an array without persistence does."""
    key = 1
    with open(device, "r+b", buffering=0) as file:
        registration = bytearray(struct.pack("QQII", 0, key, 0, 0))
        # The first commands after a preemption or a reset report a unit attention.
        assert any(fcntl.ioctl(file, IOC_PR_REGISTER, registration) == 0 for _ in range(4))
        assert fcntl.ioctl(file, IOC_PR_CLEAR, bytearray(struct.pack("QII", key, 0, 0))) == 0


class Array:
    """Delays each write at or above `delayed_offset` after the target has accepted it."""

    method: str

    def __init__(self, lun_count: int, lun_size: int, delayed_offset: int | None = None) -> None:
        assert "IS_KERNEL_GUEST" in os.environ, "run this test with scripts/test-kernel.sh"
        self.index = next(ARRAY_INDEXES)
        self.name = f"array{self.index}"
        self.sector_count = lun_size // SECTOR_SIZE
        self.ports = [3200 + 10 * self.index + offset for offset in range(2)]
        self.proxy_loop = ProxyLoop()
        self.images = [Path(f"/tmp/{self.name}-{lun_id}.img") for lun_id in range(lun_count)]
        self.disks = [self.create_disk(image, delayed_offset) for image in self.images]
        self.start_target()

    def create_disk(self, image: Path, delayed_offset: int | None) -> Path:
        run_program("truncate", "--size", self.sector_count * SECTOR_SIZE, image)
        loop = run_program("losetup", "--find", "--show", image)
        start = self.sector_count if delayed_offset is None else delayed_offset // SECTOR_SIZE
        table = f"0 {start} linear {loop} 0\n"
        if start < self.sector_count:
            table += (f"{start} {self.sector_count - start} delay {loop} {start} 0 "
                      f"{loop} {start} {WRITE_DELAY_MILLISECONDS} {loop} {start} 0\n")
        return create_mapped_device(image.stem, table)

    def count_pending_writes(self) -> int:
        # The last line ends with the counts of delayed reads, writes and flushes.
        return int(run_program("dmsetup", "status", self.disks[0].name).split()[-2])

    def connect_host(self, name: str) -> Host:
        host = Host(name)
        for port in self.ports:
            host.proxies.append(Proxy(self.proxy_loop, f"{LOOPBACK_HOST}:{port}"))
            old_disks = list_disks()
            self.connect_path(name, port, host.proxies[-1].address)
            wait_until(lambda: len(list_disks() - old_disks) == len(self.disks), "disks appeared")
            host.path_devices.append(
                sorted((Path("/dev", disk) for disk in list_disks() - old_disks),
                       key=self.get_lun_id))
            # No multipathd reinstates a path on which a held command has timed out.
            for device in host.path_devices[-1]:
                Path("/sys/block", device.name, "queue/io_timeout").write_text("600000")
        for lun_id, (first, second) in enumerate(zip(*host.path_devices)):
            device_name = f"{self.name}-{name}-{lun_id}"
            host.devices.append(create_mapped_device(
                device_name,
                f"0 {self.sector_count} multipath 0 0 1 1 round-robin 0 2 1 {first} 1 {second} 1\n",
                "--uuid", f"mpath-{device_name}"))
        return host

    def start_target(self) -> None:
        raise NotImplementedError

    def connect_path(self, host_name: str, port: int, proxy_address: str) -> None:
        raise NotImplementedError

    def get_lun_id(self, device: Path) -> int:
        raise NotImplementedError


class ScsiArray(Array):
    """Uses iSCSI, because PREEMPT AND ABORT through tcm_loop waits for its own work item."""

    method = "scsi"

    def get_portal_group(self, port: int) -> Path:
        return CONFIGFS / f"target/iscsi/iqn.2027-01.test:{self.name}/tpgt_{port}"

    def start_target(self) -> None:
        for lun_id, disk in enumerate(self.disks):
            store = configure_item(CONFIGFS / f"target/core/iblock_{self.index}/lun{lun_id}",
                                   control=f"udev_path={disk}", enable=1,
                                   wwn__vpd_unit_serial=f"{self.index}000{lun_id}")
            for port in self.ports:
                lun = configure_item(self.get_portal_group(port) / f"lun/lun_{lun_id}")
                (lun / "link").symlink_to(store)
        for port in self.ports:
            configure_item(self.get_portal_group(port) / f"np/{LOOPBACK_HOST}:{port}")
            configure_item(self.get_portal_group(port), attrib__authentication=0, enable=1)

    def connect_path(self, host_name: str, port: int, proxy_address: str) -> None:
        group, initiator = self.get_portal_group(port), f"iqn.2027-01.test:{host_name}"
        for lun in (group / "lun").iterdir():
            (configure_item(group / "acls" / initiator / lun.name) / "link").symlink_to(lun)
        interface = f"{self.name}-{host_name}-{port}"
        run_program("iscsiadm", "-m", "iface", "-I", interface, "-o", "new")
        run_program("iscsiadm", "-m", "iface", "-I", interface, "-o", "update",
                    "-n", "iface.initiatorname", "-v", initiator)
        for action in (["-o", "new"], ["--login"]):
            run_program("iscsiadm", "-m", "node", "-T", group.parent.name, "-p", proxy_address,
                        "-I", interface, *action)

    def get_lun_id(self, device: Path) -> int:
        return int(Path("/sys/block", device.name, "device").resolve().name.rpartition(":")[2])


class NvmeArray(Array):
    method = "nvme"

    def start_target(self) -> None:
        subsystem = configure_item(CONFIGFS / "nvmet/subsystems" / self.name, attr_allow_any_host=1)
        for lun_id, disk in enumerate(self.disks):
            configure_item(subsystem / f"namespaces/{lun_id + 1}", device_path=disk, resv_enable=1,
                           enable=1)
        for port in self.ports:
            item = configure_item(CONFIGFS / f"nvmet/ports/{port}", addr_adrfam="ipv4",
                                  addr_trtype="tcp", addr_traddr=LOOPBACK_HOST, addr_trsvcid=port)
            (item / "subsystems" / self.name).symlink_to(subsystem)

    def connect_path(self, host_name: str, port: int, proxy_address: str) -> None:
        Path("/dev/nvme-fabrics").write_text(
            f"transport=tcp,traddr={LOOPBACK_HOST},trsvcid={proxy_address.split(':')[1]},"
            f"nqn={self.name},hostnqn=nqn.2027-01.test:{host_name},nr_io_queues=1,"
            f"keep_alive_tmo=120,hostid=10000000-0000-0000-0000-{host_name.encode().hex():0>12}")

    def get_lun_id(self, device: Path) -> int:
        return int(Path("/sys/block", device.name, "nsid").read_text())


def create_array(method: str, lun_count: int, lun_size: int,
                 delayed_offset: int | None = None) -> Array:
    return {"scsi": ScsiArray, "nvme": NvmeArray}[method](lun_count, lun_size, delayed_offset)
