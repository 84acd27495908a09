"""`arenafs status-page`, in Chromium. ARENAFS_SCREENSHOT_DIRECTORY keeps screenshots."""

import base64
import contextlib
import http.server
import json
import os
import random
import signal
import threading
from pathlib import Path

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from file_agent import FileAgent
from harness import TIMEOUT_SECONDS, expect_failure, wait_until
from monitored_cluster import HOSTILE_NAMES, fetch_json, fetch_response, find_program

EXPECTED_NAME_TEXTS = [
    HOSTILE_NAMES[0].decode(),
    HOSTILE_NAMES[1].decode(),
    r"two\u000alines\u000d\u0009and  spaces \u001b[2J\u007f",
    r"latin-1 \xe9\xff\xc0\xaf",
    r"invoice\u202erxe.exr \u2066\u200f\u0085\u009b",
    HOSTILE_NAMES[5].decode(),
    "W" * 255,
]


class Page:
    def __init__(self, driver):
        self.driver = driver

    def list_texts(self, selector):
        return self.driver.execute_script(
            "return [...document.querySelectorAll(arguments[0])]"
            ".filter(element => element.checkVisibility()).map(element => element.textContent)",
            selector)

    def wait_for_text(self, selector, text):
        wait_until(lambda: text in "".join(self.list_texts(selector)), f"{selector} showed {text}")

    def type_text(self, element_id, text):
        self.driver.find_element(By.ID, element_id).send_keys(text)

    def point_at_map(self, x, y, event_type="pointermove"):
        self.driver.execute_script("""
            const [x, y, type] = arguments, map = document.getElementById("map");
            const {left, top} = map.getBoundingClientRect();
            map.dispatchEvent(new PointerEvent(type, {clientX: left + x, clientY: top + y}));
            """, x, y, event_type)

    def count_colored_pixels(self, selector):
        return self.driver.execute_script("""
            const canvas = document.querySelector(arguments[0]);
            const {data} = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
            let count = 0;
            for (let index = 0; index < data.length; index += 4) {
              const [red, green, blue, alpha] = data.subarray(index, index + 4);
              count += alpha > 200 && Math.max(red, green, blue) - Math.min(red, green, blue) > 80;
            }
            return count;""", selector)

    def check_layout(self, screenshot_name):
        """Asserts that nothing widens the page."""
        assert self.driver.execute_script(
            "const root = document.documentElement; return root.scrollWidth <= root.clientWidth")
        if directory := os.environ.get("ARENAFS_SCREENSHOT_DIRECTORY"):
            size = self.driver.execute_cdp_cmd("Page.getLayoutMetrics", {})["cssContentSize"]
            image = self.driver.execute_cdp_cmd("Page.captureScreenshot", {
                "captureBeyondViewport": True, "clip": size | {"scale": 1}})
            Path(directory, f"{screenshot_name}.png").write_bytes(base64.b64decode(image["data"]))


@pytest.fixture
def page(scratch_directory):
    options = webdriver.ChromeOptions()
    options.binary_location = find_program("chromium")
    for flag in ["--headless", "--disable-gpu", "--disable-quic", "--no-first-run",
                 "--disable-background-networking", "--disable-component-update", "--disable-sync",
                 "--disable-dev-shm-usage", "--no-proxy-server", "--window-size=1300,900",
                 "--host-resolver-rules=MAP *.test 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                 f"--user-data-dir={scratch_directory}/browser",
                 *["--no-sandbox"] * (os.geteuid() == 0)]:
        options.add_argument(flag)
    options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
    with webdriver.Chrome(service=Service(find_program("chromedriver")), options=options) as driver:
        driver.set_script_timeout(TIMEOUT_SECONDS)
        yield Page(driver)


@contextlib.contextmanager
def serve_documents(address, documents):
    """Yields the URL of a copy of the page at `address`, in which `documents` are replaced."""
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.send_header("Content-Type", "text/" + {".js": "javascript", ".css": "css"}.get(
                Path(self.path).suffix, "html"))
            self.end_headers()
            self.wfile.write((json.dumps(documents[self.path]) if self.path in documents
                              else fetch_response(address, self.path)[1]).encode())

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as mock:
        threading.Thread(target=mock.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{mock.server_port}/"
        finally:
            mock.shutdown()


def test_page_shows_the_cluster_with_hostile_names(cluster, page):
    server, address = cluster.start_status_page()
    page.driver.get(f"http://{address}/")
    page.wait_for_text("#health", "healthy")
    assert page.list_texts("#members td:first-child") == ["mount-0", "mount-1", "scrubber-0"]

    agent = FileAgent(cluster)
    (cluster.get_mount_path(0) / "open").mkdir()
    for name in HOSTILE_NAMES:
        cluster.write_damaged_file(name)
    # An idle write lease ends after 5 s.
    for name in HOSTILE_NAMES:
        cluster.hold_write_lease(agent, cluster.get_mount_path(1) / "open" / os.fsdecode(name))
    cluster.run_command("fence", "mount-1")
    cluster.run_scrub_pass()
    page.wait_for_text("#warnings", "7 findings")
    page.wait_for_text("#fences", "requested by an administrator")
    page.wait_for_text("#scrub", "100.0%")
    page.wait_for_text("#map-legend", "mount-0")
    assert sorted(page.list_texts("#findings .path")) == sorted(
        f"/{text}" for text in EXPECTED_NAME_TEXTS)
    assert sorted(page.list_texts("#failed-closes .path")) == sorted(
        f"/open/{text}" for text in EXPECTED_NAME_TEXTS)
    assert page.driver.execute_script(
        "return [document.body.dataset.injected, document.querySelectorAll('img, script').length]"
    ) == [None, 1]
    assert page.count_colored_pixels("#map") > 0 and page.count_colored_pixels("#charts canvas") > 0
    assert page.driver.get_log("browser") == []
    assert all(url.startswith(f"http://{address}/") for url in page.driver.execute_script(
        "return performance.getEntriesByType('resource').map(entry => entry.name)"))
    page.check_layout("hostile-names")
    page.driver.set_window_size(500, 900)
    page.check_layout("narrow")
    page.driver.set_window_size(1300, 900)

    cluster.kill("metadata-0", "metadata-1")
    page.wait_for_text("#banner", "The cluster is unreachable")
    page.wait_for_text("#banner", "metadata-0: unreachable")
    assert page.driver.title.startswith("unreachable")
    page.check_layout("unreachable")
    cluster.start()
    wait_until(lambda: not page.list_texts("#banner"), "the banner disappeared")
    server.send_signal(signal.SIGTERM)
    assert server.wait(TIMEOUT_SECONDS) == 0
    page.wait_for_text("#banner", "server does not answer")

    cluster.stop()
    address = cluster.start_status_page()[1]
    page.driver.get(f"http://{address}/")
    page.wait_for_text("#banner", "The cluster is unreachable")
    assert page.list_texts("h2") == ["Servers"]
    page.check_layout("never-reached")
    page.driver.get(f"http://rebinding.test:{address.split(':')[1]}/api/status")
    page.wait_for_text("body", "unknown Host header")


def test_map_is_current_at_the_first_load_and_marks_offline_luns(start_cluster, page):
    cluster = start_cluster(mounts=1, metadata_servers=1, paths=1)
    address = cluster.start_status_page()[1]
    (cluster.get_mount_path(0) / "frame").write_bytes(b"data")
    wait_until(lambda: "members" in fetch_json(address, "/api/status"), "the leader answered")
    documents = {path: fetch_json(address, path) for path in ["/api/status", "/api/arenas"]}
    documents["/api/arenas"]["time_ms"] -= 3600_000
    with serve_documents(address, documents) as url:
        page.driver.get(url)
        page.wait_for_text("#map-summary", "Listing the arenas")
        assert page.list_texts("#map-legend") == [""]

    page.driver.get(f"http://{address}/")
    page.wait_for_text("#map-legend", "mount-0")
    assert "offline" not in page.list_texts("#map-summary")[0]
    cluster.kill("block-0")
    page.wait_for_text("#map-summary", "4 LUNs offline")
    page.point_at_map(94, 2)
    assert "LUN 0 on block-0 (offline)" in page.list_texts("#map-detail")[0]
    assert page.driver.get_log("browser") == []


def test_server_is_read_only_and_checks_the_host(start_cluster):
    cluster = start_cluster(mounts=1, metadata_servers=1)
    address = cluster.start_status_page("--allow-host", "Storage.test")[1]
    wait_until(lambda: fetch_response(address, "/targets")[0] == 200, "the first poll ended")
    for host, expected_status in [
            ("localhost:7480", 200), ("127.0.0.1", 200), ("[::1]:7480", 200), ("storage.test", 200),
            ("other.test", 403), ("127.0.0.1.other.test", 403), ("localhost.other.test", 403),
            ("", 403)]:
        for path in ["/", "/api/status", "/api/arenas", "/targets"]:
            assert fetch_response(address, path, {"Host": host})[0] == expected_status, host
    for method in ["POST", "PUT", "DELETE", "OPTIONS"]:
        assert fetch_response(address, "/api/status", method=method)[0] == 501
    assert fetch_response(address, "/../arenafs.toml")[0] == 404
    for listen_address, message in [(address, "already in use"), ("7480", "HOST:PORT")]:
        expect_failure("status-page", "--config", cluster.config_path, "--listen", listen_address,
                       message=message)

    def has_targets(names):
        targets = [group["targets"] for group in json.loads(fetch_response(address, "/targets")[1])]
        return targets == [sorted(map(cluster.get_metrics_address, names))]

    wait_until(lambda: has_targets(cluster.get_names()), "every process was a target")
    cluster.kill("scrubber-0")
    cluster.run_command("member", "retire", "--force", "scrubber-0")
    cluster.kill("block-0")
    cluster.kill("mount-0", signal_number=signal.SIGTERM)
    wait_until(lambda: has_targets(["metadata-0", "block-0", "block-1"]), "the members were gone")


def enlarge_documents(status):
    """Returns the documents of 1,000 members, and of 400,000 arenas on 40 LUNs."""
    generator = random.Random(1)
    members = [status["members"][0] | {"name": f"render-{index:04}"} for index in range(1000)]
    members[900]["state"] = "suspended"
    luns = [{"id": lun_id, "server": f"block-{lun_id % 8}", "arena_size": 1 << 30,
             "arena_count": 10000,
             "used_percentages": base64.b64encode(bytes(
                 generator.randint(index // 100 % 50, 100) for index in range(7000))).decode(),
             "owners": [{"index": index, "name": generator.choice(members)["name"],
                         "is_revoked": False} for index in generator.sample(range(1, 7000), 99)]
             + [{"index": 0, "name": "render-0042", "is_revoked": False}]} for lun_id in range(40)]
    return {"/api/status": status | {"members": members},
            "/api/arenas": {"time_ms": status["arenas_time_ms"], "luns": luns}}


def test_page_of_a_large_cluster(start_cluster, page):
    cluster = start_cluster(mounts=1, metadata_servers=1)
    address = cluster.start_status_page()[1]
    wait_until(lambda: "members" in fetch_json(address, "/api/status"), "the leader answered")
    documents = enlarge_documents(fetch_json(address, "/api/status"))

    with serve_documents(address, documents) as url:
        page.driver.get(url)
        page.wait_for_text("#map-summary", "400,000 arenas, 4,000 granted")
        assert page.list_texts("#members td:first-child")[0] == "render-0900"
        page.check_layout("large")
        page.type_text("map-filter", "render-0042")
        page.wait_for_text("#map-legend", "render-0042 4")
        assert 40 < page.count_colored_pixels("#map") < 4000
        page.type_text("member-filter", "0999")
        assert page.list_texts("#members td:first-child") == ["render-0999"]
        for _ in range(4):
            page.point_at_map(94, 2, "click")
        page.point_at_map(94, 2)
        assert "LUN 0 on block-0, arena 0 (1.07 GB)" in page.list_texts("#map-detail")[0]
        assert page.list_texts("#map-detail")[0].endswith("owned by render-0042")
        page.check_layout("large-zoomed")
        assert page.driver.get_log("browser") == []
