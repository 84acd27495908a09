"""Runs lun_writer.cc, which stands for one block server's access to one LUN."""

import struct
import subprocess
from contextlib import ExitStack
from pathlib import Path

from harness import BUILD_DIRECTORY

BLOCK_SIZE = 4096
# The fixed64 fields of src/lun_fence/identity.proto.
FIELD_NUMBERS = {"machine_id": 2, "boot_id": 3}


class Writer:
    def __init__(self, process: subprocess.Popen[str]) -> None:
        self.process = process

    def send_command(self, command: str) -> None:
        print(command, file=self.process.stdin, flush=True)

    def read_reply(self) -> str:
        return self.process.stdout.readline().strip()

    def run_command(self, command: str) -> str:
        self.send_command(command)
        return self.read_reply()

    def register_identity(self) -> str:
        reply = self.run_command("register")
        assert reply.startswith("ok "), reply
        return reply.split()[1]

    def fence_identity(self, identity: str) -> str:
        return self.run_command(f"fence {identity}")


class Writers(ExitStack):
    """Starts writers, and ends them on exit. Each fills blocks with its name's first letter."""

    def __init__(self, directory: Path) -> None:
        super().__init__()
        self.directory = directory
        self.writer_count = 0

    def start_writer(self, name: str, path: Path, method: str = "process",
                     config_suffix: str = "", prefix: tuple[str, ...] = (),
                     is_direct: bool = False) -> Writer:
        self.writer_count += 1
        config_path = self.directory / f"writer-{self.writer_count}.toml"
        config_path.write_text(f"""
            volume_id = "test"
            metadata_servers = [{{ name = "meta", address = "127.0.0.1:1", directory = "meta" }}]
            [[block_servers]]
            name = "{name}"
            address = "127.0.0.1:2"
            [[block_servers.luns]]
            id = 0
            path = "{path}"
            fence = "{method}"
            direct_io = {str(is_direct or method != "process").lower()}
            {config_suffix}""")
        process = self.enter_context(subprocess.Popen(
            [*prefix, BUILD_DIRECTORY / "lun_writer", config_path, name], text=True,
            stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        self.callback(process.kill)
        return Writer(process)


def change_fields(identity: str, *field_names: str) -> str:
    """Returns `identity` with other values. Protobuf uses the last occurrence of a field."""
    return identity + "".join(
        struct.pack("<BQ", FIELD_NUMBERS[name] << 3 | 1, 1).hex() for name in field_names)


def read_first_byte(path: Path, block_index: int) -> bytes:
    with path.open("rb") as file:
        file.seek(block_index * BLOCK_SIZE)
        return file.read(1)
