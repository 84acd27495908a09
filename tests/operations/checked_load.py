"""A load that no maintenance operation may disturb."""

from farm_load import FarmLoad
from harness import Cluster, wait_until
from history_run import HistoryRun

# A few hundred recorded calls.
PROGRESS_BYTE_COUNT = 20_000


class CheckedLoad:
    """Runs `farm` and a history recorder on each of the first `mount_count` mounts."""

    def __init__(self, cluster: Cluster, run: HistoryRun, mount_count: int) -> None:
        self._cluster = cluster
        self._run = run
        self._directories = {f"mount-{index}": cluster.get_mount_path(index) / "history"
                             for index in range(mount_count)}
        self._generations = self._get_generations()
        self._directories["mount-0"].mkdir()
        for name, directory in self._directories.items():
            run.start_recorder(name, directory, "--seed", 1)
        self._farm = FarmLoad(cluster, mount_indexes=range(mount_count))

    def _get_generations(self) -> dict[str, int]:
        return {member["name"]: member["generation"]
                for member in self._cluster.get_status()["members"]
                if member["name"] in self._directories or member["name"].startswith("scrubber")}

    def wait_for_progress(self) -> None:
        """Waits until each mount has published another frame, and the history has grown."""
        expected_size = self._run.get_recorded_size() + PROGRESS_BYTE_COUNT
        self._farm.wait_for_frames()
        wait_until(lambda: self._run.get_recorded_size() > expected_size, "the history grew")

    def stop_and_check(self) -> None:
        """Asserts no error, no fence, a linearizable history, intact frames and a clean fsck."""
        self.wait_for_progress()
        self._farm.stop()
        self._run.stop_recorders()
        for name, directory in self._directories.items():
            self._run.record_final_reads(name, directory)
        report = self._run.check_history()
        assert not report["violations"], "\n".join(report["violations"])
        assert report["unknown_outcome_count"] == 0, str(report["results"])
        assert report["final_read_nodes"] == list(self._directories)
        self._farm.verify_frames()
        assert self._get_generations() == self._generations
        self._cluster.run_command("fsck")
