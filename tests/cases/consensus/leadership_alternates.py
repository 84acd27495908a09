"""If a block server reaches only one replica and the mounts only the others, the leadership
alternates for ever, and the mounts are served only in part of each cycle.
"""

from case_setup import run_and_exit
from scenarios.alternating_leaders import run_case


if __name__ == "__main__":
    run_and_exit(run_case)
