"""After a backoff of 60 s, the leadership returns to a replica that no mount reaches (N162)."""

from case_setup import run_and_exit
from scenarios.alternating_leaders import run_case

if __name__ == "__main__":
    run_and_exit(lambda: run_case(duration_seconds=75))
