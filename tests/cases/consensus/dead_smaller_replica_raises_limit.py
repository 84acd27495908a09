"""Of two replicas with less memory, one dies as the leader. The larger replica has never received
its limit, and lets the metadata grow until the other aborts.
"""

from case_setup import run_and_exit
from scenarios.smaller_replicas import run_case

IS_CRASH_THE_BUG = True

if __name__ == "__main__":
    run_and_exit(lambda: run_case(kills_smaller_leader=True))
