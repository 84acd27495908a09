"""The record of a data history: one file of JSON lines per thread. See docs/history-checking.md."""

import errno
import json
import time
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

Event = dict[str, Any]


class EventLog:
    def __init__(self, directory: Path, **common_fields: Any) -> None:
        self._name = uuid.uuid4().hex[:8]
        self._file = open(directory / f"{self._name}.jsonl", "w", buffering=1)
        self._common_fields = common_fields
        self._event_count = 0

    def record_call(self, kind: str, function: Callable[[], Any], **fields: Any) -> Event:
        """Returns the event, which has the function's "result" or the name of its "error"."""
        self._event_count += 1
        event = {"id": f"{self._name}-{self._event_count}", "kind": kind,
                 "start": time.monotonic(), **self._common_fields, **fields}
        if kind != "read":
            # The call can take effect although its process is killed. The last copy counts.
            self._file.write(json.dumps(event) + "\n")
        try:
            event["result"] = function()
        except OSError as error:
            event["error"] = errno.errorcode[error.errno]
        event["end"] = time.monotonic()
        self._file.write(json.dumps(event) + "\n")
        return event


def load_events(directory: Path) -> list[Event]:
    """A call that has not returned has an infinite "end"."""
    events = {}
    for path in directory.glob("*.jsonl"):
        # SIGKILL can truncate the last line.
        for line in path.read_text().split("\n")[:-1]:
            event = {"end": float("inf")} | json.loads(line)
            events[event["id"]] = event
    return sorted(events.values(), key=lambda event: event["start"])
