"""A FaultCluster with its HTTP endpoints."""

import http.client
import json
import os
import re
import shutil
import subprocess

from prometheus_client.parser import text_string_to_metric_families

from fault_cluster import FaultCluster
from harness import ARENAFS, REPOSITORY, TIMEOUT_SECONDS, wait_until

HOSTILE_NAMES = [
    b"<img src=x onerror=document.body.dataset.injected=1>",
    b"\"'><script>document.body.dataset.injected=1<!--&amp;`${x}`",
    b"two\nlines\r\tand  spaces \x1b[2J\x7f",
    b"latin-1 \xe9\xff\xc0\xaf",
    "invoice\u202erxe.exr \u2066\u200f\u0085\u009b".encode(),
    "ショット_שוט_🎬.exr".encode(),
    b"W" * 255,
]


def find_program(name):
    """Also searches where scripts/test.sh unpacks Prometheus."""
    path = shutil.which(name) or shutil.which(name, path=REPOSITORY / "build/tools/usr/bin")
    assert path, f"{name} is missing: run scripts/test.sh"
    return path


def fetch_response(address, path, headers=None, method="GET"):
    """Returns the status and the body."""
    connection = http.client.HTTPConnection(address, timeout=TIMEOUT_SECONDS)
    try:
        connection.request(method, path, headers=headers or {})
        response = connection.getresponse()
        return response.status, response.read().decode()
    finally:
        connection.close()


def fetch_json(address, path):
    status, body = fetch_response(address, path)
    assert status == 200, body
    return json.loads(body)


class Scrape:
    def __init__(self, address):
        status, self.text = fetch_response(address, "/metrics")
        assert status == 200
        self.samples = [sample for family in text_string_to_metric_families(self.text)
                        for sample in family.samples]

    def get_value(self, metric_name, **labels):
        """Returns the sum of the samples that have `labels`, of which there must be one."""
        values = [sample.value for sample in self.samples
                  if sample.name == metric_name and labels.items() <= sample.labels.items()]
        assert values, f"no sample of {metric_name} has {labels}"
        return sum(values)


class MonitoredCluster(FaultCluster):
    def get_metrics_address(self, name):
        """Returns the address that the process has logged."""
        return re.findall(r"serving http://(\S+)/metrics", self.read_log(name))[-1]

    def scrape_metrics(self, name):
        return Scrape(self.get_metrics_address(name))

    def wait_for_health(self, name, expected_status, expected_text):
        def has_health():
            status, body = fetch_response(self.get_metrics_address(name), "/health")
            return status == expected_status and expected_text in body

        wait_until(has_health, f"/health of {name} was {expected_status} {expected_text}")

    def start_status_page(self, *arguments):
        """Returns the process and its address."""
        process = self.start_child(ARENAFS, "status-page", "--config", self.config_path,
                                   "--listen", "127.0.0.1:0", *arguments, stdout=subprocess.PIPE)
        return process, re.fullmatch(r"http://(.+)/\n", process.stdout.readline())[1]

    def run_scrub_pass(self):
        assert self.run_command("scrub", "run", "--wait", check=False).returncode in (0, 1)

    def hold_write_lease(self, agent, path):
        """Returns a descriptor of `agent` whose mount holds the write lease of the new file."""
        descriptor = agent.run_call("open", path, os.O_RDWR | os.O_CREAT)
        agent.run_call("write_data", descriptor, 1, 1000)
        return descriptor
