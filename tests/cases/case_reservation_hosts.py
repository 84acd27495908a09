"""A cluster with `fence = "scsi"` or `"nvme"`. A mock array keeps each LUN's keys in a file.

The mock answers only the reservation commands and counts the resets. It refuses no write.
"""

import contextlib
import signal
import subprocess
from collections.abc import Iterator

from administration import edit_config
from case_agent_hosts import list_unfenced_names
from case_faults import attach_loop_devices
from case_setup import MIB, CaseCluster, create_cluster_with_cleanups
from harness import wait_until

MOCK_ARRAY_SOURCE = r"""
#include <endian.h>
#include <fcntl.h>
#include <linux/ioctl.h>
#include <linux/loop.h>
#include <linux/nvme_ioctl.h>
#include <scsi/sg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { kHostCount = 4, kScsiConflict = 0x18, kNvmeConflict = 0x83 };
typedef struct { uint64_t keys[kHostCount]; uint8_t reservation_type; } Lun;

static void preempt_key(Lun* lun, uint64_t key) {
  for (int index = 0; index < kHostCount; ++index)
    if (lun->keys[index] == key) lun->keys[index] = 0;
}

static int run_scsi_command(Lun* lun, uint64_t* own_key, sg_io_hdr_t* command) {
  const int action = command->cmdp[1];
  const uint64_t* keys = command->dxferp;
  if (command->cmdp[0] == 0x5e) {
    uint8_t* reply = command->dxferp;
    uint32_t size = 0;
    for (int index = 0; action == 0 && index < kHostCount; ++index) {
      if (lun->keys[index] == 0) continue;
      memcpy(reply + 8 + size, &lun->keys[index], 8);
      size += 8;
    }
    if (action == 1 && lun->reservation_type != 0) {
      reply[21] = lun->reservation_type;
      size = 16;
    }
    *(uint32_t*)(reply + 4) = htobe32(size);
  } else if (action != 6 && keys[0] != *own_key) {
    command->status = kScsiConflict;
  } else if (action == 5) {
    preempt_key(lun, keys[1]);
  } else if (action == 1) {
    lun->reservation_type = command->cmdp[2];
  } else {
    *own_key = keys[1];
  }
  return 0;
}

static int run_nvme_command(Lun* lun, uint64_t* own_key, struct nvme_passthru_cmd* command) {
  uint64_t* words = (uint64_t*)command->addr;
  if (command->opcode == 0x0e) {
    uint8_t* report = (uint8_t*)words;
    report[4] = lun->reservation_type;
    for (int index = 0; index < kHostCount; ++index)
      if (lun->keys[index] != 0) words[8 * ++report[5] + 1] = lun->keys[index];
  } else if (command->opcode == 0x0d) {
    *own_key = words[1];
  } else if (words[0] != *own_key) {
    return kNvmeConflict;
  } else if ((command->cdw10 & 7) == 2) {
    preempt_key(lun, words[1]);
  } else {
    lun->reservation_type = command->cdw10 >> 8;
  }
  return 0;
}

int ioctl(int descriptor, unsigned long request, void* argument) {
  if (request == NVME_IOCTL_ID) return 1;
  if (request != SG_IO && request != SG_SCSI_RESET && request != NVME_IOCTL_IO_CMD)
    return syscall(SYS_ioctl, descriptor, request, argument);
  char path[4096];
  if (request == SG_SCSI_RESET) {
    if (*(int*)argument == SG_SCSI_RESET_NOTHING) return 0;
    snprintf(path, sizeof(path), "%s/resets", getenv("ARRAY_PATH"));
    const int file = open(path, O_WRONLY | O_APPEND);
    write(file, "r", 1);
    return close(file);
  }
  struct loop_info64 device;
  syscall(SYS_ioctl, descriptor, LOOP_GET_STATUS64, &device);
  snprintf(path, sizeof(path), "%s/%llu", getenv("ARRAY_PATH"), device.lo_inode);
  const int file = open(path, O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  flock(file, LOCK_EX);
  Lun lun = {0};
  pread(file, &lun, sizeof(lun), 0);
  uint64_t* own_key = &lun.keys[atoi(getenv("HOST_INDEX"))];
  const int status = request == SG_IO ? run_scsi_command(&lun, own_key, argument)
                                      : run_nvme_command(&lun, own_key, argument);
  pwrite(file, &lun, sizeof(lun), 0);
  close(file);
  return status;
}
"""


def start_servers(cluster: CaseCluster, *names: str) -> None:
    array_path = cluster.directory / "mock-array"
    for name in names:
        cluster.start_process(name, environment={
            "LD_PRELOAD": str(array_path / "mock.so"), "ARRAY_PATH": str(array_path),
            "HOST_INDEX": name.split("-")[1]} if name.startswith("block-") else None)
    wait_until(lambda: cluster.run_command("status", check=False).stdout, "a replica leads")


def restart_servers(cluster: CaseCluster, *names: str) -> None:
    cluster.kill(*names, signal_number=signal.SIGTERM)
    start_servers(cluster, *names)


def count_resets(cluster: CaseCluster) -> int:
    return (cluster.directory / "mock-array/resets").stat().st_size


def fence_first_server(cluster: CaseCluster) -> None:
    """Kills block-0 while the mounts have grants, and returns once it is fenced."""
    for path in cluster.get_mount_paths():
        (path / f"frame-{path.name}").write_bytes(b"f" * 8 * MIB)
    cluster.kill("block-0")
    wait_until(lambda: "block-0" not in {lun["server"] for lun in cluster.get_status()["luns"]},
               "the LUNs have moved")
    for index in range(2):
        cluster.run_command("fence", f"mount-{index}")
        cluster.wait_until_writable(index)
    wait_until(lambda: not list_unfenced_names(cluster), "block-0 is fenced")


@contextlib.contextmanager
def start_reservation_cluster(fence_method: str) -> Iterator[CaseCluster]:
    with create_cluster_with_cleanups() as (cluster, cleanups):
        cluster.start(mounts=2, size="512M", paths=2)
        names = cluster.get_names("block-")
        cluster.kill(*names, signal_number=signal.SIGTERM)
        array_path = cluster.directory / "mock-array"
        array_path.mkdir()
        (array_path / "resets").touch()
        subprocess.run(["gcc", "-x", "c", "-", "-shared", "-fPIC", "-o", array_path / "mock.so"],
                       input=MOCK_ARRAY_SOURCE, text=True, check=True)
        lun_paths = cluster.get_lun_paths()
        with edit_config(cluster) as config:
            for server in config["block_servers"]:
                devices = cleanups.enter_context(attach_loop_devices(lun_paths))
                for lun in server["luns"]:
                    lun.update(path=devices[lun["id"]], direct_io=True, fence=fence_method)
                for lun in server["standby_luns"]:
                    lun["path"] = devices[lun["id"]]
        start_servers(cluster, *names)
        cluster.run_command("wait-healthy")
        yield cluster
