"""After a fence has dropped a write whose program saw no error, another mount's write to another
range makes fsync succeed, if the dropped range is no hole (P1, DD3).

--control has no fence.
"""

from case_setup import run_and_exit
from scenarios.later_writes import check_later_writes

SCENARIOS = {
    "old_bytes": (0, 1, 0, [(1, 1)], False),
    "header": (2, 1, 0, [(0, 1)], False),
}


if __name__ == "__main__":
    run_and_exit(lambda: check_later_writes(SCENARIOS))
