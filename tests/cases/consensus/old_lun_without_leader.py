"""A LUN of an earlier format in a block server's file blocks elections if no leader answers at that
server's start, as after a power loss. The control formats the LUN first.
"""

from case_setup import run_and_exit
from scenarios.old_lun import run_case


if __name__ == "__main__":
    run_and_exit(run_case)
