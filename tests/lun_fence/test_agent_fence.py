"""The fence method "agent", with a script in place of a power switch."""

import signal

import pytest
from lun_writers import change_fields


@pytest.fixture
def start_owner(start_writer, lun_path, scratch_directory):
    """Returns a function that starts writer b. Its arguments are the agent's shell commands.

    By default, the host is off while the file `off` exists.
    """
    def start(off_command="touch off", status_command="[ ! -e off ] || exit 2", timeout="60s"):
        (scratch_directory / "options").write_text("plug=7")
        (scratch_directory / "calls").touch()
        (scratch_directory / "agent").write_text(
            f"#!/bin/sh\ncd {scratch_directory}\ncase $(tee -a calls) in\n"
            f"*action=off) {off_command} ;;\n*action=status) {status_command} ;;\nesac\n")
        (scratch_directory / "agent").chmod(0o755)
        agent = f"""[block_servers.fence_agent]
            program = "agent"
            options_file = "options"
            timeout = "{timeout}" """
        writer = start_writer("b", lun_path, "agent", f"""{agent}
            [[block_servers]]
            name = "a"
            address = "127.0.0.1:3"
            luns = [{{ id = 1, path = "other.img" }}]
            {agent}""")
        writer.register_identity()
        return writer

    return start


@pytest.fixture
def remote_identity(start_writer, lun_path):
    return change_fields(start_writer("a", lun_path).register_identity(), "machine_id", "boot_id")


def test_host_is_powered_off_once_per_boot(start_owner, remote_identity, scratch_directory):
    owner = start_owner()
    for _ in range(2):
        assert owner.fence_identity(remote_identity) == "ok"
    assert (scratch_directory / "calls").read_text().split() == [
        "plug=7", "action=status", "plug=7", "action=off", "plug=7", "action=status"]


def test_host_that_was_off_can_be_started(start_owner, remote_identity, scratch_directory):
    owner = start_owner()
    (scratch_directory / "off").touch()
    assert "was already off" in owner.fence_identity(remote_identity)
    (scratch_directory / "off").unlink()
    assert "was already off" in owner.fence_identity(remote_identity)
    assert not (scratch_directory / "off").exists()


def test_failed_confirmation_is_repeated(start_owner, remote_identity):
    owner = start_owner(status_command="[ -e off ] || exit 0; ! mkdir failed || exit 1; exit 2")
    assert "action=status exited with code 1" in owner.fence_identity(remote_identity)
    assert owner.fence_identity(remote_identity) == "ok"


@pytest.mark.parametrize("agent, message", [
    ({"off_command": "echo no route >&2; exit 1"}, "off exited with code 1, expected 0: no route"),
    ({"status_command": "exit 0"}, "is on after action=off"),
    ({"status_command": "exit 1"}, "action=status exited with code 1, expected 0 or 2"),
    ({"status_command": "exit 2"}, "was already off"),
    ({"off_command": "touch off; echo Success: Already OFF"}, "was already off"),
    ({"off_command": "sleep 600", "timeout": "200ms"}, "action=off exceeded timeout=200ms")])
def test_failed_agent_is_no_fence(start_owner, remote_identity, agent, message):
    owner = start_owner(**agent)
    for _ in range(2):
        assert message in owner.fence_identity(remote_identity)


@pytest.mark.parametrize("file_name", ["agent", "options"])
def test_missing_file_is_named(start_owner, remote_identity, scratch_directory, file_name):
    owner = start_owner()
    (scratch_directory / file_name).unlink()
    assert f"/{file_name}: No such file" in owner.fence_identity(remote_identity)


def test_own_host_is_never_powered_off(start_owner, start_writer, lun_path, scratch_directory):
    writer = start_writer("a", lun_path)
    identity = writer.register_identity()
    owner = start_owner()
    assert owner.fence_identity(change_fields(identity, "boot_id")) == "ok"
    assert owner.fence_identity(identity) == "ok"
    assert writer.process.poll() == -signal.SIGKILL
    assert (scratch_directory / "calls").read_text() == ""


def test_write_can_outlive_a_process_on_a_network_file_system(
        start_writer, lun_path, network_file_system_prefix):
    agent = '[block_servers.fence_agent]\nprogram = "/bin/false"\noptions_file = "/dev/null"'
    old_owner = start_writer("a", lun_path, "agent", agent, network_file_system_prefix)
    identity = old_owner.register_identity()
    assert old_owner.fence_identity(identity) == "ok"
    old_owner.process.communicate()
    successor = start_writer("a", lun_path, "agent", agent, network_file_system_prefix)
    successor.register_identity()
    assert "can outlive its process" in successor.fence_identity(identity)
    assert successor.fence_identity(change_fields(identity, "boot_id")) == "ok"
