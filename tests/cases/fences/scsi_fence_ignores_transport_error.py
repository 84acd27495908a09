"""A `scsi` fence succeeds although its PREEMPT AND ABORT has ended with a transport error and has
removed no key, so the old server can still write (P3).

Only the array is a mock: it answers SG_IO on two loop devices of one file, and refuses the writes
of a host without a key. The fence code and libsgutils are the real ones.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

from case_setup import IS_CONTROL, assert_correct, run_and_exit
from harness import REPOSITORY

sys.path.append(str(REPOSITORY / "tests/lun_fence"))
from lun_writers import BLOCK_SIZE, Writers, read_first_byte  # noqa: E402

OPEN_BUG = "G1"
MOCK_ARRAY_SOURCE = r"""
#include <endian.h>
#include <errno.h>
#include <fcntl.h>
#include <scsi/sg.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { kReserveIn = 0x5e, kReserve = 1, kPreemptAndAbort = 5, kConflict = 0x18 };
// DID_TRANSPORT_DISRUPTED, which a command gets when its iSCSI session reconnects.
enum { kTransportDisrupted = 0x0e };

static struct { uint64_t keys[2]; uint8_t reservation_type; }* array;
static int host_index;

__attribute__((constructor)) static void map_array(void) {
  array = mmap(NULL, sizeof(*array), PROT_READ | PROT_WRITE, MAP_SHARED,
               open(getenv("ARRAY_PATH"), O_RDWR), 0);
  host_index = atoi(getenv("HOST_INDEX"));
}

static void read_state(int action, uint8_t* reply) {
  uint32_t size = 0;
  for (int index = 0; action == 0 && index < 2; ++index) {
    if (array->keys[index] == 0) continue;
    memcpy(reply + 8 + size, &array->keys[index], 8);
    size += 8;
  }
  if (action == 1 && array->reservation_type != 0) {
    reply[21] = array->reservation_type;
    size = 16;
  }
  *(uint32_t*)(reply + 4) = htobe32(size);
}

static void change_state(sg_io_hdr_t* command, int action, const uint64_t* keys) {
  if (action == kPreemptAndAbort && getenv("LOSES_PREEMPT") != NULL) {
    command->host_status = kTransportDisrupted;
    command->info = SG_INFO_CHECK;
  } else if (action != 6 && keys[0] != array->keys[host_index]) {
    command->status = kConflict;
  } else if (action == kPreemptAndAbort) {
    if (array->keys[1 - host_index] == keys[1]) array->keys[1 - host_index] = 0;
  } else if (action == kReserve) {
    array->reservation_type = command->cmdp[2];
  } else {
    array->keys[host_index] = keys[1];
  }
}

int ioctl(int descriptor, unsigned long request, void* argument) {
  if (request == SG_SCSI_RESET) return 0;
  if (request != SG_IO) return syscall(SYS_ioctl, descriptor, request, argument);
  sg_io_hdr_t* command = argument;
  if (command->cmdp[0] == kReserveIn) {
    read_state(command->cmdp[1], command->dxferp);
  } else {
    change_state(command, command->cmdp[1], command->dxferp);
  }
  return 0;
}

ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {
  if (array->keys[host_index] != 0) return syscall(SYS_pwrite64, descriptor, data, size, offset);
  errno = EBADE;
  return -1;
}
ssize_t pwrite64(int, const void*, size_t, off_t) __attribute__((alias("pwrite")));
"""


def run_case():
    with tempfile.TemporaryDirectory() as name, Writers(directory := Path(name)) as writers:
        lun_path, array_path, mock_path = (directory / name for name in ("lun", "array", "mock.so"))
        lun_path.write_bytes(bytes(4 * BLOCK_SIZE))
        array_path.write_bytes(bytes(BLOCK_SIZE))
        subprocess.run(["gcc", "-x", "c", "-", "-shared", "-fPIC", "-o", mock_path],
                       input=MOCK_ARRAY_SOURCE, text=True, check=True)

        def start_writer(server_name, host_index, *variables):
            device = subprocess.check_output(["losetup", "--find", "--show", lun_path], text=True)
            writers.callback(subprocess.run, ["losetup", "--detach", device.strip()])
            return writers.start_writer(server_name, Path(device.strip()), "scsi", prefix=(
                "env", f"LD_PRELOAD={mock_path}", f"ARRAY_PATH={array_path}",
                f"HOST_INDEX={host_index}", *variables))

        old_owner = start_writer("a", 0)
        new_owner = start_writer("b", 1, *([] if IS_CONTROL else ["LOSES_PREEMPT=1"]))
        old_identity = old_owner.register_identity()
        new_owner.register_identity()
        assert old_owner.run_command("write 0") == "ok"

        fence_reply = new_owner.fence_identity(old_identity)
        assert new_owner.run_command("write 1") == "ok"
        write_reply = old_owner.run_command("write 1")
        content = read_first_byte(lun_path, 1)
        print(f"fence: {fence_reply}\nthe old owner's next write: {write_reply}\n"
              f"the new owner's block: expected=b'b' actual={content}")
        assert_correct(fence_reply != "ok" or content == b"b")


if __name__ == "__main__":
    run_and_exit(run_case)
