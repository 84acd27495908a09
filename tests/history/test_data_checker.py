"""Each rule of the data checker finds one falsified call in a valid record."""

from typing import Any

import pytest
from data_checker import DataChecker, Disruption
from data_record import Event
from ring_file import ABSENT_LAP, WORD_SIZE, Run, decode_words, encode_words, get_word_count

FILE_ID, OTHER_FILE_ID = 0, 3
WORD_COUNT = get_word_count(FILE_ID)


def create_contents(position: int, file_id: int = FILE_ID) -> bytes:
    """Returns the file after `position` words of its stream."""
    lap, index = divmod(position, WORD_COUNT)
    return encode_words(file_id, lap * WORD_COUNT, index) + (
        encode_words(file_id, position - WORD_COUNT, WORD_COUNT - index) if lap else b"")


def decode_file(data: bytes, file_id: int = FILE_ID) -> list[Run]:
    return decode_words(file_id, 0, WORD_COUNT, data)


def create_runs(position: int, file_id: int = FILE_ID) -> list[Run]:
    return decode_file(create_contents(position, file_id), file_id)


def create_record() -> dict[str, Event]:
    """Event N lasts from second N to N + 0.5."""
    def write(position: int, count: int, **fields: Any) -> Event:
        return {"kind": "write", "method": "write", "position": position, "count": count, **fields}

    def read(position: int, node: str, **fields: Any) -> Event:
        return {"kind": "read", "method": "pread", "node": node, "snapshot": None, **fields,
                "result": create_runs(position, fields.get("file", FILE_ID))}

    first, second, third = WORD_COUNT, WORD_COUNT + 100, WORD_COUNT + 200
    events = {
        "first write": write(0, first),
        "first commit": {"kind": "commit", "position": first},
        "remote read": read(first, "b"),
        "second write": write(first, 100),
        "local read": read(second, "a"),
        "lagging read": read(first, "b"),
        "observing read": read(second, "b"),
        "later read": read(second, "c"),
        "creation": {"kind": "create_snapshot", "snapshot": "s", "node": None, "end": 11.7},
        "other write": write(0, 100, file=OTHER_FILE_ID),
        "other commit": {"kind": "commit", "position": 100, "file": OTHER_FILE_ID},
        "third write": write(second, 100),
        "snapshot read": read(third, "b", snapshot="s"),
        "repeated snapshot read": read(third, "c", snapshot="s"),
        "other snapshot read": read(100, "b", snapshot="s", file=OTHER_FILE_ID),
        "store": write(third, 100, method="mapping"),
        "mapped read": read(third + 100, "b", method="mapping"),
        "final read": read(third + 100, "c", is_final=True),
        "other final read": read(100, "c", is_final=True, file=OTHER_FILE_ID),
    }
    return {name: {"node": "a", "file": FILE_ID, "result": None, "open_time": index,
                   "start": index, "end": index + 0.5} | event
            for index, (name, event) in enumerate(events.items())}


def list_rules(changes: dict[str, Event], *disruptions: Disruption) -> list[str]:
    record = create_record()
    for name, fields in changes.items():
        record[name] |= fields
        if "error" in fields:
            del record[name]["result"]
    checker = DataChecker(list(record.values()), list(disruptions))
    return [violation.split(":")[0] for violation in checker.list_violations()]


def test_valid_record_has_no_violation() -> None:
    assert list_rules({}) == []


CONTENTS = create_contents(WORD_COUNT)


@pytest.mark.parametrize("name, fields, rule", [
    ("remote read", {"result": decode_file(CONTENTS[:-8] + bytes(8))}, "foreign bytes"),
    ("remote read", {"result": decode_file(CONTENTS[WORD_SIZE:])}, "foreign bytes"),
    ("remote read", {"result": decode_file(CONTENTS[:-1])}, "foreign bytes"),
    ("remote read", {"result": decode_file(create_contents(WORD_COUNT, OTHER_FILE_ID))},
     "foreign bytes"),
    ("remote read", {"result": create_runs(WORD_COUNT + 1)}, "future data"),
    ("remote read", {"result": create_runs(WORD_COUNT - 1)}, "lost commit"),
    ("remote read", {"error": "ENOENT"}, "lost commit"),
    ("remote read", {"error": "EIO"}, "error without a fault"),
    ("first commit", {"error": "EIO"}, "error without a fault"),
    ("remote read", {"end": 70}, "slow call"),
    ("local read", {"result": create_runs(WORD_COUNT + 99)}, "lost write"),
    ("mapped read", {"result": create_runs(WORD_COUNT + 299)}, "lost write"),
    ("final read", {"result": create_runs(WORD_COUNT + 299)}, "lost write"),
    ("later read", {"result": create_runs(WORD_COUNT + 99)}, "older than a read"),
    ("final read", {"result": [(1, 0, 50), (0, 50, 1), (1, 51, 149), (0, 200, WORD_COUNT - 200)]},
     "no prefix"),
    ("repeated snapshot read", {"result": create_runs(WORD_COUNT + 199)}, "changed snapshot"),
    ("creation", {"end": 10.9}, "future data"),
    # The snapshot has the third write, which started after this file's commit.
    ("other snapshot read", {"result": [(ABSENT_LAP, 0, WORD_COUNT)]}, "lost commit"),
    ("other snapshot read", {"error": "ESTALE"}, "error without a fault"),
])
def test_falsified_call_is_found(name: str, fields: Event, rule: str) -> None:
    assert list_rules({name: fields}) == [rule]


@pytest.mark.parametrize("disruption, error, is_allowed", [
    (Disruption("b", 1, 3), "EIO", True),
    (Disruption(None, 1, 3), "EIO", True),
    (Disruption("a", 1, 3), "EIO", False),
    (Disruption("b", 0, 1.9), "EIO", False),
    (Disruption("b", 1, 3), "EINVAL", False),
])
def test_error_needs_a_fault_of_its_node(disruption: Disruption, error: str,
                                         is_allowed: bool) -> None:
    assert (list_rules({"remote read": {"error": error}}, disruption) == []) == is_allowed


def test_fault_excuses_no_lost_commit() -> None:
    assert list_rules({"remote read": {"result": create_runs(WORD_COUNT - 1)}},
                      Disruption(None, 0, 100)) == ["lost commit"]
