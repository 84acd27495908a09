"""The fence method "process", and the refusal of files by the reservation methods."""

import shutil
import signal
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest
from harness import get_thread_states, wait_until
from lun_writers import BLOCK_SIZE, change_fields, read_first_byte

NEW_PID_NAMESPACE = ("unshare", "--pid", "--kill-child", "--mount-proc")


@pytest.fixture
def new_owner(start_writer, lun_path):
    writer = start_writer("b", lun_path)
    writer.register_identity()
    return writer


def test_paused_writer_is_ended_before_its_write(start_writer, lun_path, new_owner):
    old_owner = start_writer("a", lun_path)
    identity = old_owner.register_identity()
    old_owner.process.send_signal(signal.SIGSTOP)
    wait_until(lambda: get_thread_states(old_owner.process.pid) == {"T"}, "the pause")
    old_owner.send_command("write 0")
    assert new_owner.fence_identity(identity) == "ok"
    assert old_owner.process.poll() == -signal.SIGKILL
    assert new_owner.fence_identity(identity) == "ok"
    assert read_first_byte(lun_path, 0) == b"\0"


def test_fence_fails_while_write_is_pending_in_kernel(start_writer, scratch_directory):
    image_path, mount_path = scratch_directory / "image", scratch_directory / "host"
    subprocess.run(["mkfs.ext4", "-q", image_path, "8M"], check=True)
    subprocess.run(["mount", "--mkdir", "-o", "loop", image_path, mount_path], check=True)
    with ExitStack() as stack:
        stack.callback(subprocess.run, ["umount", "--lazy", mount_path], check=True)
        lun_path = mount_path / "lun.img"
        lun_path.write_bytes(bytes(BLOCK_SIZE))
        old_owner, new_owner = start_writer("a", lun_path), start_writer("b", lun_path)
        identity = old_owner.register_identity()
        new_owner.register_identity()
        subprocess.run(["fsfreeze", "--freeze", mount_path], check=True)
        try:
            old_owner.send_command("write 0")
            threads = Path(f"/proc/{old_owner.process.pid}/task")
            # The third argument of the blocked pwrite() is its size.
            wait_until(lambda: any(path.read_text().split()[3:4] == [hex(BLOCK_SIZE)]
                                   for path in threads.glob("*/syscall")), "the blocked write")
            assert "has not exited after SIGKILL" in new_owner.fence_identity(identity)
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", mount_path], check=True)
        wait_until(lambda: new_owner.fence_identity(identity) == "ok", "the fence")
        assert old_owner.process.poll() == -signal.SIGKILL


def test_reused_process_id_is_not_signalled(start_writer, lun_path):
    new_owner = start_writer("b", lun_path, prefix=NEW_PID_NAMESPACE)
    new_owner.register_identity()
    namespaces = f"/proc/{new_owner.process.pid}/ns"
    prefix = ("nsenter", f"--pid={namespaces}/pid_for_children", f"--mount={namespaces}/mnt",
              "sh", "-c", 'echo 499 >/proc/sys/kernel/ns_last_pid; "$@"; exit', "sh")
    old_owner = start_writer("a", lun_path, prefix=prefix)
    identity = old_owner.register_identity()
    old_owner.process.communicate()
    successor = start_writer("a", lun_path, prefix=prefix)
    successor.register_identity()
    assert Path(f"/proc/{new_owner.process.pid}/root/proc/500/comm").read_text() == "lun_writer\n"
    assert new_owner.fence_identity(identity) == "ok"
    assert successor.run_command("write 0") == "ok"


def test_writer_in_other_pid_namespace_is_fenced_by_its_exit(start_writer, lun_path, new_owner):
    old_owner = start_writer("a", lun_path, prefix=NEW_PID_NAMESPACE)
    identity = old_owner.register_identity()
    assert "another PID or time namespace" in new_owner.fence_identity(identity)
    old_owner.process.communicate()
    assert new_owner.fence_identity(identity) == "ok"


def test_writer_of_copied_lun_is_not_signalled(start_writer, lun_path, new_owner):
    old_owner = start_writer("a", shutil.copy(lun_path, lun_path.with_name("copy.img")))
    assert "another file" in new_owner.fence_identity(old_owner.register_identity())
    assert old_owner.run_command("write 0") == "ok"


def test_writer_of_earlier_boot_counts_as_fenced(start_writer, lun_path, new_owner):
    writer = start_writer("a", lun_path)
    assert new_owner.fence_identity(change_fields(writer.register_identity(), "boot_id")) == "ok"
    assert writer.run_command("write 0") == "ok"


def test_earlier_boot_of_virtual_machine_is_not_fenced_on_shared_storage(start_writer, lun_path):
    """ramfs stands for a file system that several machines can mount."""
    directory = lun_path.parent / "shared"
    script = ('mount --mkdir -t ramfs ramfs "$0"; truncate --size 16K "$0/lun"; '
              'echo "flags : hypervisor" >"$0/cpuinfo"; mount --bind "$0/cpuinfo" /proc/cpuinfo; '
              'exec "$@"')
    writer = start_writer("a", directory / "lun",
                          prefix=("unshare", "--mount", "sh", "-ec", script, str(directory)))
    identity = change_fields(writer.register_identity(), "boot_id")
    assert "can be a paused clone" in writer.fence_identity(identity)


def test_earlier_identity_of_running_writer_is_fenced_without_signal(
        start_writer, lun_path, new_owner):
    writer = start_writer("a", lun_path)
    identity = writer.register_identity()
    assert writer.register_identity() != identity
    assert new_owner.fence_identity(identity) == "ok"
    assert writer.fence_identity(identity) == "ok"


@pytest.mark.parametrize("is_direct", [False, True])
def test_direct_writes_to_network_file_system_are_refused(
        start_writer, lun_path, network_file_system_prefix, is_direct):
    writer = start_writer("a", lun_path, prefix=network_file_system_prefix, is_direct=is_direct)
    assert ("can outlive its process" in writer.run_command("register")) == is_direct


@pytest.mark.parametrize("identity", ["ff", "28ffffffffffffffffff01"])
def test_malformed_identity_is_refused(new_owner, identity):
    assert "is malformed" in new_owner.fence_identity(identity)


@pytest.mark.parametrize("method", ["scsi", "nvme"])
def test_reservation_refuses_file(start_writer, lun_path, method):
    writer = start_writer("a", lun_path, method)
    assert "requires a whole disk" in writer.run_command("register")
    assert writer.run_command("check") == "fenced a is not registered as a writer"
