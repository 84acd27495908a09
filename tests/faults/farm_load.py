"""Runs `arenafs-bench farm` during a fault, and checks its frames afterwards."""

import errno
import re
import uuid

from harness import wait_until

SMALL_FRAMES = ("--input-size", "2MiB", "--modules", "64", "--min-frame-size", "20KB",
                "--max-frame-size", "200KB", "--threads", "1")
FRAMES_PER_MOUNT_SECOND = 2
MAX_FRAMES_PER_SECOND = 24
# Frames of 1 to 40 MB in a closed loop.
PEAK_LOAD = ("--input-size", "256MiB", "--threads", "2")
# The first group is the index of the writer in the list of mounts.
ACKNOWLEDGED_FRAME_PATTERN = re.compile(r'"acknowledged","path":"[^"]*/[0-9a-f]+-(\d+)\.')


class FarmLoad:
    """A `farm` that has published a frame on each of its mounts, and runs until stop().

    The mounts in `faulty_indexes` may return EIO. They read back no frames of the others, which
    therefore never wait for them in the benchmark itself. `options` replace those of a light
    open loop.
    """

    def __init__(self, cluster, mount_indexes=None, faulty_indexes=(), options=None):
        self._cluster = cluster
        self._mount_indexes = list(mount_indexes or range(len(cluster.get_mount_paths())))
        self._faulty_indexes = set(faulty_indexes)
        self._manifest_path = cluster.directory / f"manifest-{uuid.uuid4().hex}.jsonl"
        self._manifest_path.touch()
        rate = min(FRAMES_PER_MOUNT_SECOND * len(self._mount_indexes), MAX_FRAMES_PER_SECOND)
        options = options or (*SMALL_FRAMES, "--rate", rate)
        exclusions = [f"--exclude-reader={self._mount_indexes.index(index)}"
                      for index in faulty_indexes]
        self.bench = cluster.start_bench(
            "farm", "--duration", "3600", "--manifest", self._manifest_path, *options, *exclusions,
            mount_paths=[cluster.get_mount_path(index) for index in self._mount_indexes])
        self.wait_for_frames()

    def wait_for_frames(self, mount_indexes=None):
        """Waits for a further acknowledged frame from each of `mount_indexes` (default: all)."""
        start_offset = self._manifest_path.stat().st_size
        expected_indexes = set(mount_indexes or self._mount_indexes)

        def have_all_published():
            assert self.bench.process.poll() is None, self.bench.wait_for_report(check=False)
            with open(self._manifest_path) as manifest:
                manifest.seek(start_offset)
                writers = ACKNOWLEDGED_FRAME_PATTERN.findall(manifest.read())
            return expected_indexes <= {self._mount_indexes[int(writer)] for writer in writers}

        wait_until(have_all_published, f"mounts {sorted(expected_indexes)} published frames")

    def stop(self, allowed_errors=(errno.EIO,), allow_errors_everywhere=False):
        """Asserts that every result was right and only faulty mounts failed. Returns the report."""
        report = self.bench.stop(check=False)
        assert_safe_report(report, allowed_errors)
        if not allow_errors_everywhere:
            faulty_paths = {str(self._cluster.get_mount_path(index))
                            for index in self._faulty_indexes}
            assert set(report["errors_by_mount"]) <= faulty_paths, describe_errors(report)
        return report

    def get_healthy_maximum_seconds(self, report, figure_name):
        """Returns the maximum of a figure in milliseconds over the mounts that are not faulty."""
        figures = report["phases"]["frames"]["mounts"]
        return max(figures[str(self._cluster.get_mount_path(index))][figure_name]
                   for index in self._mount_indexes if index not in self._faulty_indexes) / 1000

    def verify_frames(self, mount_indexes=None, check=True):
        """Checks each acknowledged frame and deletion on `mount_indexes` (default: up to 8)."""
        indexes = mount_indexes or self._mount_indexes[::(len(self._mount_indexes) + 7) // 8]
        report = self._cluster.start_bench(
            "verify", "--manifest", self._manifest_path,
            mount_paths=[self._cluster.get_mount_path(index) for index in indexes],
        ).wait_for_report(check)
        assert report["phases"]["files"]["operation_count"] + report["error_count"] > 0
        return report


def describe_errors(report):
    return {key: report[key] for key in ("errors_by_mount", "errors_by_errno", "error_messages")}


def assert_safe_report(report, allowed_errors=(errno.EIO,)):
    assert report["wrong_byte_count"] == 0, describe_errors(report)
    assert report["stale_result_count"] == 0, describe_errors(report)
    allowed_names = {errno.errorcode[number] for number in allowed_errors}
    assert set(report["errors_by_errno"]) <= allowed_names, describe_errors(report)
