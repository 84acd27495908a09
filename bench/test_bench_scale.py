"""Runs the tools of bench/scale with four machines, on the loopback addresses of a namespace."""

import os
import subprocess
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

from systems import BUILD_DIRECTORY

TOOL_DIRECTORY = Path(__file__).with_name("scale")
DAEMON_NAMES = {"metadata-0": "metadata-0", "block-0": "block-0", "admin-0": "mount-900",
                "client-0": "mount-0"}
STEPS = ["tcp tcp --seconds 1 --slots 1",
         "farm bench --remount --timeout 600 -- farm --input-size 4MiB --modules 64 --threads 1 "
         "--max-frame-size 1MB --rate 30 --duration 0.1"]


def test_steps_run_on_every_machine_and_the_report_counts_their_frames():
    environment = os.environ | {"PATH": f"{BUILD_DIRECTORY}:{os.environ['PATH']}"}
    with ExitStack() as cleanup:
        root = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        namespace = cleanup.enter_context(subprocess.Popen(
            ["unshare", "--net", "sh", "-ec", "ip link set lo up; echo; exec cat"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        assert namespace.stdout.readline()
        prefix = ["nsenter", f"--net=/proc/{namespace.pid}/ns/net"]

        def start_tool(tool, *arguments):
            return subprocess.Popen([*prefix, sys.executable, TOOL_DIRECTORY / tool,
                                     *map(str, arguments)], env=environment)

        def run_machine_tool(name, *arguments):
            assert start_tool("machine.py", root / name, *arguments).wait() == 0

        (root / "cluster.key").write_text(os.urandom(32).hex() + "\n")
        for index, (name, daemon_name) in enumerate(DAEMON_NAMES.items()):
            run_machine_tool(
                name, "configure", "--cluster-key", root / "cluster.key", "--metadata-hosts",
                "127.0.0.1", "--block-hosts", "127.0.0.2", "--metadata-directory", root / "store",
                "--lun-directory", root, "--luns", 1, "--lun-size", "256MiB", "--arena-size",
                "16MiB")
            with open(root / name / "arenafs.toml", "a") as config:
                config.write(f'host = "127.0.0.{index + 1}"\n')
            cleanup.callback(run_machine_tool, name, "kill")
            run_machine_tool(name, "start", daemon_name)
        runners = [start_tool("steps.py", root / name, "--name", name, "--coordinator", "127.0.0.3",
                              "--machine-count", len(DAEMON_NAMES), "--interface", "lo",
                              "--output-directory", root, *STEPS) for name in DAEMON_NAMES]
        assert [runner.wait() for runner in runners] == [0] * len(runners)
        report = subprocess.check_output(
            [sys.executable, TOOL_DIRECTORY / "report.py", root / "tcp.json.gz",
             root / "farm.json.gz"], text=True)

    assert report.count("machines=4\n  problems: []\n") == 2, report
    assert "frames: n=3 " in report
    assert "the busiest server's share of the reads: 100.0%" in report
