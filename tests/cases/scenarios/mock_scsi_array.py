"""A mock array answers SG_IO on two loop devices of one file. While it has a reservation, it
refuses the writes of a host without a key. The fence code and libsgutils are the real ones.
"""

import contextlib
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

from case_setup import assert_correct
from harness import REPOSITORY

sys.path.append(str(REPOSITORY / "tests/lun_fence"))
from lun_writers import BLOCK_SIZE, Writer, Writers, read_first_byte  # noqa: E402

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
enum { kAptpl = 1, kCheckCondition = 2 };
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
  } else if ((((const uint8_t*)keys)[20] & kAptpl) != 0 && getenv("LACKS_APTPL") != NULL) {
    // ILLEGAL REQUEST, INVALID FIELD IN PARAMETER LIST.
    static const uint8_t sense[18] = {[0] = 0x70, [2] = 5, [7] = 10, [12] = 0x26};
    memcpy(command->sbp, sense, sizeof(sense));
    command->sb_len_wr = sizeof(sense);
    command->status = kCheckCondition;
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
  if (array->keys[host_index] != 0 || array->reservation_type == 0)
    return syscall(SYS_pwrite64, descriptor, data, size, offset);
  errno = EBADE;
  return -1;
}
ssize_t pwrite64(int, const void*, size_t, off_t) __attribute__((alias("pwrite")));
"""


class MockArray:
    def __init__(self, directory: Path, writers: Writers) -> None:
        self.writers = writers
        self.lun_path, self.array_path, self.mock_path = (
            directory / name for name in ("lun", "array", "mock.so"))
        self.lun_path.write_bytes(bytes(4 * BLOCK_SIZE))
        self.array_path.write_bytes(bytes(BLOCK_SIZE))
        subprocess.run(["gcc", "-x", "c", "-", "-shared", "-fPIC", "-o", self.mock_path],
                       input=MOCK_ARRAY_SOURCE, text=True, check=True)

    def start_writer(self, server_name: str, host_index: int, *variables: str) -> Writer:
        device = subprocess.check_output(["losetup", "--find", "--show", self.lun_path], text=True)
        self.writers.callback(subprocess.run, ["losetup", "--detach", device.strip()])
        return self.writers.start_writer(server_name, Path(device.strip()), "scsi", prefix=(
            "env", f"LD_PRELOAD={self.mock_path}", f"ARRAY_PATH={self.array_path}",
            f"HOST_INDEX={host_index}", *variables))

    def clear_reservations(self) -> None:
        with self.array_path.open("r+b") as file:
            file.write(bytes(BLOCK_SIZE))

    def try_overwrite(self, old_owner: Writer, new_owner: Writer) -> bool:
        """Returns whether the write of `old_owner` replaces that of `new_owner`, named "b"."""
        assert new_owner.run_command("write 1") == "ok"
        write_reply = old_owner.run_command("write 1")
        content = read_first_byte(self.lun_path, 1)
        print(f"the old owner's next write: {write_reply}\n"
              f"the new owner's block: expected=b'b' actual={content}")
        return content != b"b"


@contextlib.contextmanager
def start_mock_array() -> Iterator[MockArray]:
    with tempfile.TemporaryDirectory() as name, Writers(Path(name)) as writers:
        yield MockArray(Path(name), writers)


def check_fence_after_clear(clears_reservations: bool, lacks_aptpl: bool) -> None:
    """Asserts that the array is refused for `lacks_aptpl`, or that a successful fence holds."""
    with start_mock_array() as array:
        variables = ["LACKS_APTPL=1"] if lacks_aptpl else []
        old_owner = array.start_writer("a", 0, *variables)
        new_owner = array.start_writer("b", 1, *variables)
        reply = old_owner.run_command("register")
        print(f"registration: {reply}")
        if lacks_aptpl and "APTPL" in reply:
            return
        assert reply.startswith("ok "), reply
        new_owner.register_identity()
        assert new_owner.fence_identity(reply.split()[1]) == "ok"
        if clears_reservations:
            array.clear_reservations()
        assert_correct(not array.try_overwrite(old_owner, new_owner))
