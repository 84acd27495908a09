"""An `agent` fence succeeds for a suspended virtual machine, which the agent reports as off without
ending it. After a resume, its server's pending write lands (P3).

The agent is the real fence_vmware_rest. The hypervisor is a mock on loopback, whose machine is one
lun_writer: SIGSTOP suspends it, and a stop request kills it.
"""

import http.server
import json
import shutil
import signal
import sys
import tempfile
import threading
from pathlib import Path

from case_setup import IS_CONTROL, TRIGGER_NOT_REACHED, assert_correct, run_and_exit
from harness import REPOSITORY

sys.path.append(str(REPOSITORY / "tests/lun_fence"))
from lun_writers import BLOCK_SIZE, Writers, change_fields, read_first_byte  # noqa: E402

OPEN_BUG = "G1"


def start_hypervisor(process, power_state):
    """Returns the server. Its `stop_count` counts the requests to power the machine off."""
    class Handler(http.server.BaseHTTPRequestHandler):
        def send_reply(self):
            nonlocal power_state
            if self.path.endswith("/power/stop"):
                server.stop_count += 1
                process.kill()
                process.wait()
                power_state = "POWERED_OFF"
            value = [{"vm": "vm-1", "power_state": power_state}] if "?" in self.path else "session"
            body = json.dumps({"value": value}).encode()
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        do_GET = do_POST = do_DELETE = send_reply

    server = http.server.HTTPServer(("127.0.0.1", 0), Handler)
    server.stop_count = 0
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server


def run_case():
    agent_path = shutil.which("fence_vmware_rest")
    if agent_path is None:
        print("the package fence-agents is not installed")
        sys.exit(TRIGGER_NOT_REACHED)
    with tempfile.TemporaryDirectory() as name, Writers(directory := Path(name)) as writers:
        lun_path = directory / "lun"
        lun_path.write_bytes(bytes(4 * BLOCK_SIZE))
        old_owner = writers.start_writer("a", lun_path)
        old_identity = change_fields(old_owner.register_identity(), "machine_id", "boot_id")
        old_owner.process.send_signal(signal.SIGSTOP)
        old_owner.send_command("write 1")
        hypervisor = start_hypervisor(old_owner.process,
                                      "POWERED_ON" if IS_CONTROL else "SUSPENDED")
        (directory / "options").write_text(f"ip=127.0.0.1\nipport={hypervisor.server_port}\n"
                                           "username=test\npassword=test\nplug=a\n")
        agent = f'[block_servers.fence_agent]\nprogram = "{agent_path}"\noptions_file = "options"'
        new_owner = writers.start_writer("b", lun_path, "agent", f"""{agent}
            [[block_servers]]
            name = "a"
            address = "127.0.0.1:3"
            luns = [{{ id = 1, path = "other.img" }}]
            {agent}""", prefix=("env", "no_proxy=127.0.0.1"))
        new_owner.register_identity()

        fence_reply = new_owner.fence_identity(old_identity)
        assert fence_reply == "ok" or not IS_CONTROL, fence_reply
        assert new_owner.run_command("write 1") == "ok"
        old_owner.process.send_signal(signal.SIGCONT)
        old_owner.read_reply()
        content = read_first_byte(lun_path, 1)
        print(f"fence: {fence_reply}; stop_count={hypervisor.stop_count}\n"
              f"the new owner's block: expected=b'b' actual={content}")
        assert_correct(fence_reply != "ok" or content == b"b")


if __name__ == "__main__":
    run_and_exit(run_case)
