"""Checks the record of data_workload.py. docs/history-checking.md lists the rules."""

from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from itertools import accumulate

from data_record import Event
from ring_file import (ABSENT_LAP, FOREIGN_LAP, Run, get_newest_position, get_oldest_position,
                       get_word_count)

INFINITY = float("inf")
# Exceeds `operation_timeout`.
MAX_CALL_SECONDS = 61
PAGE_METHODS = ("mapping", "sendfile")
FAULT_ERRORS = ("EIO", "ENOTCONN", "ECONNABORTED", "ESTALE", "EFAULT", "ENOENT", "ENOMEM")


@dataclass(frozen=True)
class Disruption:
    """From `start` to `end`, a fault can cause errors on `node`, or on all nodes if it is None."""

    node: str | None
    start: float
    end: float


class Timeline:
    """The greatest position that was reached before a given time."""

    def __init__(self, times_and_positions: Iterable[tuple[float, int]]) -> None:
        points = sorted(times_and_positions)
        self._times = [time for time, _ in points]
        self._positions = list(accumulate((position for _, position in points), max, initial=0))

    def get_position(self, time: float) -> int:
        return self._positions[bisect_left(self._times, time)]


def get_runs(read: Event) -> list[Run]:
    """An absent file counts as empty."""
    return list(read.get("result", [(ABSENT_LAP, 0, get_word_count(read["file"]))]))


def get_end_position(write: Event) -> int:
    return int(write["position"] + write["count"])


class FileHistory:
    def __init__(self, events: list[Event]) -> None:
        self.writes = [event for event in events if event["kind"] == "write"]
        self._write_starts = [write["start"] for write in self.writes]
        self.started = Timeline((write["start"], get_end_position(write)) for write in self.writes)
        self.committed = Timeline((event["end"], event["position"]) for event in events
                                  if event["kind"] == "commit" and "result" in event)
        self.unlink_time = min((event["start"] for event in events if event["kind"] == "unlink"),
                               default=INFINITY)

    def find_write(self, position: int) -> Event | None:
        """Returns the write that has made the stream `position` words long."""
        index = bisect_left(self.writes, position, key=get_end_position)
        return self.writes[index] if position > 0 and index < len(self.writes) else None

    def find_accepted_write(self, time: float) -> Event | None:
        """Returns the last write that had succeeded at `time`."""
        index = bisect_left(self._write_starts, time)
        return next((write for write in reversed(self.writes[max(0, index - 2):index])
                     if "result" in write and write["end"] < time), None)

    def has_stores(self, start_position: int, end_position: int) -> bool:
        return any(write["method"] == "mapping" and write["position"] < end_position
                   and get_end_position(write) > start_position for write in self.writes)


class DataChecker:
    def __init__(self, events: list[Event], disruptions: list[Disruption]) -> None:
        self.counts: Counter[str] = Counter()
        self._events = events
        self._disruptions = disruptions
        events_by_file = defaultdict(list)
        for event in events:
            events_by_file[event.get("file")].append(event)
        self._files = {file_id: FileHistory(file_events)
                       for file_id, file_events in events_by_file.items()}
        self._creations, self._deletions = (
            {event["snapshot"]: event for event in events if event["kind"] == kind}
            for kind in ("create_snapshot", "delete_snapshot"))

    def list_violations(self) -> list[str]:
        """Each starts with the name of its rule."""
        violations = []
        reads = defaultdict(list)
        for event in self._events:
            self.counts[" ".join(filter(None, [
                event["kind"], event.get("method"), event.get("has_library") and "library",
                event.get("snapshot") and event["kind"] == "read" and "snapshot",
                event.get("error")]))] += 1
            if MAX_CALL_SECONDS < event["end"] - event["start"] < INFINITY:
                violations.append(f"slow call: {event}")
            if "error" in event and self._is_error_allowed(event):
                continue
            if event["kind"] == "read" and event.get("error", "ENOENT") == "ENOENT":
                reads[event["snapshot"], None if event["snapshot"] else event["file"]].append(event)
            elif "error" in event:
                violations.append(f"error without a fault: {event}")
        for (snapshot, _), group in reads.items():
            violations += (self._check_snapshot(self._creations[snapshot], group) if snapshot
                           else self._check_live_reads(group))
        return violations

    def _is_disrupted(self, node: str | None, start: float, end: float) -> bool:
        return any(disruption.node in (node, None) and disruption.start < end
                   and start < disruption.end for disruption in self._disruptions)

    def _is_error_allowed(self, event: Event) -> bool:
        if event["kind"] == "read":
            snapshot = event["snapshot"]
            if (snapshot in self._deletions and self._deletions[snapshot]["start"] < event["end"]
                    and event["error"] in ("ENOENT", "ESTALE", "EFAULT")):
                return True
            view_end = self._creations[snapshot]["end"] if snapshot else event["end"]
            if event["error"] == "ENOENT" and self._files[event["file"]].unlink_time < view_end:
                return True
        return event["error"] in FAULT_ERRORS and self._is_disrupted(
            event.get("node"), event.get("open_time", event["start"]), event["end"])

    def _check_bounds(self, read: Event, start: float, end: float) -> Iterator[str]:
        """The read must show the file as it was between the times `start` and `end`."""
        file, runs = self._files[read["file"]], get_runs(read)
        newest = get_newest_position(read["file"], runs)
        oldest = get_oldest_position(read["file"], runs)
        if any(lap == FOREIGN_LAP for lap, _, _ in runs):
            yield f"foreign bytes: {read}"
        elif newest > file.started.get_position(end):
            yield f"future data: started={file.started.get_position(end)} {read}"
        elif oldest < file.committed.get_position(start):
            yield f"lost commit: committed={file.committed.get_position(start)} {read}"
        elif ((read["snapshot"] or read.get("is_final")) and oldest < newest
              and not file.has_stores(oldest, newest)):
            yield f"no prefix: {read}"

    def _must_see_write(self, read: Event, write: Event) -> bool:
        """Whether `read` must show `write`, which has returned and need not be committed."""
        return ((read["node"] == write["node"] or read.get("is_final", False)
                 or read["method"] == write["method"] == "mapping")
                and not self._is_disrupted(write["node"], write["open_time"], min(
                    read["end"], write["end"] + MAX_CALL_SECONDS)))

    def _check_live_reads(self, reads: list[Event]) -> Iterator[str]:
        file_id = reads[0]["file"]
        file = self._files[file_id]
        # What another mount has read is committed, with all earlier writes. Stores have no order.
        observed = Timeline(
            (read["end"], newest) for read in reads
            if (write := file.find_write(newest := get_newest_position(file_id, get_runs(read))))
            and write["start"] < read["end"] and write["node"] != read["node"]
            and write["method"] != "mapping")
        for read in reads:
            # N322: the pages of a paused or dead daemon stay.
            if read["method"] in PAGE_METHODS and self._is_disrupted(
                    read["node"], read["open_time"], read["end"]):
                yield from self._check_bounds(read, read["open_time"], read["end"])
                continue
            oldest = get_oldest_position(file_id, get_runs(read))
            write = file.find_accepted_write(read["start"])
            if violations := list(self._check_bounds(read, read["start"], read["end"])):
                yield from violations
            elif write and oldest < get_end_position(write) and self._must_see_write(read, write):
                yield f"lost write: {write} {read}"
            elif oldest < observed.get_position(read["start"]):
                yield f"older than a read: observed={observed.get_position(read['start'])} {read}"

    def _check_snapshot(self, creation: Event, reads: list[Event]) -> Iterator[str]:
        # The snapshot's instant follows the start of every write that it has.
        earliest_time = creation["start"]
        first_reads: dict[int, Event] = {}
        for read in reads:
            first_read = first_reads.setdefault(read["file"], read)
            if get_runs(read) != get_runs(first_read):
                yield f"changed snapshot: {first_read} {read}"
            newest = get_newest_position(read["file"], get_runs(read))
            if write := self._files[read["file"]].find_write(newest):
                earliest_time = max(earliest_time, min(write["start"], creation["end"]))
        for read in first_reads.values():
            yield from self._check_bounds(read, earliest_time, creation["end"])
