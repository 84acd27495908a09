"""The alert rules, under promtool and in a Prometheus server that scrapes a cluster."""

import contextlib
import errno
import json
import re
import subprocess

import pytest

from fault_cluster import MIB
from file_agent import FileAgent
from harness import REPOSITORY, wait_until
from monitored_cluster import fetch_json, find_program

RULES_PATH = REPOSITORY / "packaging/alerts/arenafs.rules.yml"
RULES = RULES_PATH.read_text()
LOAD_ALERTS = ["ArenafsBlockServerSlow", "ArenafsBlockServerSaturated"]


class Prometheus:
    """Discovers the processes through the status page. A pass is overdue after 1 s."""

    def __init__(self, cluster):
        directory = cluster.directory / "prometheus"
        directory.mkdir()
        (directory / "rules.yml").write_text(RULES.replace("7 * 86400", "1"))
        (directory / "prometheus.yml").write_text(json.dumps({
            "global": {"scrape_interval": "1s", "evaluation_interval": "250ms"},
            "rule_files": ["rules.yml"],
            "scrape_configs": [{"job_name": "arenafs", "http_sd_configs": [{
                "url": f"http://{cluster.start_status_page()[1]}/targets",
                "refresh_interval": "1s"}]}]}))
        log_path = directory / "log"
        with open(log_path, "w") as log:
            cluster.start_child(find_program("prometheus"), "--config.file=prometheus.yml",
                                "--storage.tsdb.path=data", "--web.listen-address=127.0.0.1:0",
                                cwd=directory, stderr=log)
        wait_until(lambda: "Server is ready" in log_path.read_text(), "Prometheus started")
        self._address = re.search(r'"Listening on" address=(\S+)', log_path.read_text())[1]

    def count_series(self, metric_name):
        reply = fetch_json(self._address, f"/api/v1/query?query={metric_name}")
        return len(reply["data"]["result"])

    def get_alerts(self):
        """Maps the pending and firing alerts to the times since which they have been active."""
        alerts = fetch_json(self._address, "/api/v1/alerts")["data"]["alerts"]
        return {alert["labels"]["alertname"]: alert["activeAt"] for alert in alerts}

    @contextlib.contextmanager
    def expect_alerts(self, *names):
        wait_until(lambda: not set(names) & set(self.get_alerts()), f"{names} were inactive")
        yield
        wait_until(lambda: set(names) <= set(self.get_alerts()), f"{names} were active")


def test_rules_pass_promtool():
    for action, path in [("check", RULES_PATH), ("test", RULES_PATH.with_name("arenafs.test.yml"))]:
        subprocess.run([find_program("promtool"), action, "rules", path], check=True)


def test_each_alert_names_a_heading_of_the_runbook():
    headings = re.findall(r"^#+ (.+)", (REPOSITORY / "docs/runbook.md").read_text(), re.MULTILINE)
    anchors = re.findall(r"runbook: docs/runbook.md#(.+)", RULES)
    assert len(anchors) == RULES.count("- alert:")
    assert set(anchors) <= {heading.lower().replace(" ", "-") for heading in headings}


def fill_volume(cluster):
    path = cluster.get_mount_path(0) / "filler"
    with pytest.raises(OSError) as failure, open(path, "wb") as file:
        while True:
            file.write(bytes(MIB))
    assert failure.value.errno == errno.ENOSPC


def test_each_fault_activates_its_alert(start_cluster):
    cluster = start_cluster(size="64M")
    cluster.run_scrub_pass()
    prometheus = Prometheus(cluster)
    wait_until(lambda: prometheus.count_series("arenafs_is_healthy") == len(cluster.get_names()),
               "every process was scraped")
    for metric_name in set(re.findall(r"(?<!:)\barenafs_\w+", RULES)):
        assert prometheus.count_series(metric_name) >= 3, metric_name
    wait_until(lambda: "ArenafsBackupOverdue" in prometheus.get_alerts(), "a backup was overdue")
    cluster.run_command("backup", "create", cluster.directory / "metadata.backup")
    wait_until(lambda: not prometheus.get_alerts(), "no alert was active")

    with prometheus.expect_alerts("ArenafsMemberFenced"):
        cluster.run_command("fence", "scrubber-0")
    with prometheus.expect_alerts("ArenafsCloseFailed"):
        cluster.hold_write_lease(FileAgent(cluster), cluster.get_mount_path(1) / "open")
        cluster.run_command("fence", "mount-1")
    with prometheus.expect_alerts("ArenafsDataDamaged"):
        cluster.write_damaged_file(b"frame")
        cluster.run_scrub_pass()
    with prometheus.expect_alerts("ArenafsScrubOverdue"):
        cluster.run_command("scrub", "pause")
        cluster.run_command("scrub", "set", "--interval", 1)
    with prometheus.expect_alerts("ArenafsSpaceLow", "ArenafsSpaceExhausted"):
        fill_volume(cluster)

    lasting_names = ["ArenafsMemberFenced", "ArenafsCloseFailed", "ArenafsDataDamaged",
                     "ArenafsScrubOverdue", "ArenafsSpaceLow", "ArenafsSpaceExhausted"]
    start_times = {name: prometheus.get_alerts()[name] for name in lasting_names}
    with prometheus.expect_alerts("ArenafsMetadataServerUnhealthy"):
        cluster.kill(cluster.get_leader())
    leader = cluster.get_leader()
    with prometheus.expect_alerts("ArenafsBlockServerUnhealthy", "ArenafsMountUnhealthy",
                                  "ArenafsScrubberUnhealthy"):
        cluster.kill("block-0", "mount-0", "scrubber-0")
    with prometheus.expect_alerts("ArenafsQuorumLost"):
        cluster.kill(leader, "mount-1")
    alerts = prometheus.get_alerts()
    assert start_times.items() <= alerts.items()
    assert {"ArenafsBackupOverdue", *LOAD_ALERTS, *alerts} == set(
        re.findall(r"alert: (\w+)", RULES))


def test_slow_disk_activates_the_load_alerts(start_cluster):
    cluster = start_cluster(mounts=1, size="2G")
    cluster.enable_disk_limits()
    with Prometheus(cluster).expect_alerts(*LOAD_ALERTS):
        cluster.limit_disk("block-0", MIB // 2)
        cluster.limit_disk("block-1", 8 * MIB)
        for index in range(4):
            cluster.start_rewriter(cluster.get_mount_path(0) / str(index))
    for name in ["block-0", "block-1"]:
        cluster.limit_disk(name, 0)
