"""After a fence has dropped a write whose program saw no error, a write to another range through a
later handle makes fsync succeed, and lets the file replace another one (P1, DD3, DD4).

A real repair must still succeed, and a takeover must change no result. --control has no fence.
"""

import os

from case_setup import run_and_exit
from scenarios.later_writes import check_later_writes

SCENARIOS = {
    "hole": (2, 0, 0, [(3, 1)], False),
    "header": (2, 0, 0, [(0, 1)], False),
    "old_bytes": (0, 0, 0, [(1, 2)], False),
    "partial_rewrite": (2, 0, 0, [(2, 0.5)], False),
    "remote_hole": (2, 1, 0, [(3, 1)], False),
    "rewrite": (0, 0, 0, [(0.5, 0.5), (0, 0.5)], True),
    "tail_rewrite": (2, 0, 0, [(2, 1)], True),
    "append": (2, 0, os.O_APPEND, [(2, 0.5)], True),
    "truncation": (2, 0, os.O_TRUNC, [(0, 0.5)], True),
    "remote_rewrite": (0, 1, 0, [(0, 1)], True),
    "remote_append": (2, 1, os.O_APPEND, [(2, 0.5)], True),
    "remote_truncation": (2, 1, os.O_TRUNC, [(0, 0.5)], True),
}


if __name__ == "__main__":
    run_and_exit(lambda: check_later_writes(SCENARIOS))
