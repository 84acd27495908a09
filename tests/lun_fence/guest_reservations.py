"""Real reservations on Linux's SCSI and NVMe targets. Only scripts/test-kernel.sh runs this file,
because it leaves targets in the kernel.
"""

import os
import subprocess
from pathlib import Path

import pytest
from harness import wait_until
from lun_writers import read_first_byte

# Writes from block 1024 on are delayed by 3 s inside the array.
CREATE_ARRAY = r"""
truncate -s 8M /tmp/$0.img; loop=$(losetup --find --show /tmp/$0.img)
printf "0 8192 linear $loop 0\n8192 8192 delay $loop 8192 0 $loop 8192 3000\n" | dmsetup create $0
cd /sys/kernel/config
"""
CREATE_TARGET = {"scsi": """
store=$PWD/target/core/iblock_0/lun; mkdir -p $store
echo udev_path=/dev/mapper/scsi >$store/control; echo 1 >$store/enable
for host in 1 2; do
  paths=
  for port in 1 2; do
    group=target/loopback/naa.60014050000000$host$port/tpgt_$port; mkdir -p $group/lun/lun_0
    echo naa.60014051000000$host$port >$group/nexus; ln -s $store $group/lun/lun_0/link
    until disk=$(ls /sys/bus/scsi/devices/$(cat $group/address):0/block) && [ -b /dev/$disk ]
    do sleep 0.1; done
    paths+=" /dev/$disk 1"
  done
  dmsetup create host$host -u mpath-$host \
    --table "0 16384 multipath 0 0 1 1 round-robin 0 2 1$paths"
  echo /dev/mapper/host$host
done""", "nvme": """
subsystem=$PWD/nvmet/subsystems/array; port=$PWD/nvmet/ports/1
mkdir -p $subsystem/namespaces/1 $port; echo 1 >$subsystem/attr_allow_any_host
cd $subsystem/namespaces/1; echo -n /dev/mapper/nvme >device_path; echo 1 >resv_enable
echo 1 >enable; echo loop >$port/addr_trtype; ln -s $subsystem $port/subsystems/
for host in 0 1; do
  id=10000000-0000-0000-0000-00000000000$host
  echo transport=loop,nqn=array,hostnqn=nqn.2027-01.test:$host,hostid=$id >/dev/nvme-fabrics
  until [ -b /dev/nvme${host}n1 ]; do sleep 0.1; done; echo /dev/nvme${host}n1
done"""}


@pytest.fixture(scope="module", params=["scsi", "nvme"])
def array(request):
    assert "IS_KERNEL_GUEST" in os.environ, "run this file with scripts/test-kernel.sh"
    script = CREATE_ARRAY + CREATE_TARGET[request.param]
    return request.param, subprocess.check_output(
        ["env", "DM_DISABLE_UDEV=1", "bash", "-ec", script, request.param], text=True,
        timeout=60).split()


@pytest.fixture
def writers(array, start_writer):
    return [start_writer(name, device, array[0]) for name, device in zip("ab", array[1])]


def start_delayed_write(array, writer, block_index):
    minor = os.minor(os.stat(f"/dev/mapper/{array[0]}").st_rdev)
    writer.send_command(f"write {block_index}")
    wait_until(lambda: Path(f"/sys/block/dm-{minor}/inflight").read_text().split()[1] != "0",
               "the pending write")


def test_fenced_host_cannot_write_until_it_registers(writers):
    old_owner, new_owner = writers
    identity, _ = [writer.register_identity() for writer in writers]
    assert [old_owner.run_command(command) for command in ("check", "write 0")] == ["ok", "ok"]
    assert new_owner.fence_identity(identity) == "ok"
    assert old_owner.run_command("write 1").startswith("error")
    assert old_owner.run_command("check").startswith("fenced")
    assert [new_owner.run_command(command) for command in ("check", "write 1")] == ["ok", "ok"]
    old_owner.register_identity()
    assert new_owner.fence_identity(identity) == "ok"
    assert old_owner.run_command("write 2") == "ok"


def test_second_process_of_host_cannot_register(array, writers, start_writer):
    writers[0].register_identity()
    assert "another process" in start_writer("a", array[1][0], array[0]).run_command("register")


def test_fence_waits_for_write_inside_array(array, writers):
    identity, _ = [writer.register_identity() for writer in writers]
    start_delayed_write(array, writers[0], 1100)
    assert writers[1].fence_identity(identity) == "ok"
    assert read_first_byte(Path(f"/tmp/{array[0]}.img"), 1100) == b"a"
