"""A follower with less memory than the two other replicas aborts as the metadata grows (N39)."""

from case_setup import run_and_exit
from scenarios.smaller_replicas import run_case

OPEN_BUG = "N39"
IS_CRASH_THE_BUG = True

if __name__ == "__main__":
    run_and_exit(lambda: run_case(first_smaller_index=2))
