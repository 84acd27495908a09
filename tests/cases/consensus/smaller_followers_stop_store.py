"""Both followers have less memory than the leader, and abort before its limit refuses anything."""

from case_setup import run_and_exit
from scenarios.smaller_replicas import run_case


if __name__ == "__main__":
    run_and_exit(run_case)
