"""In a container, a capable caller's first change after B's chown fails."""

from case_setup import run_and_exit
from scenarios.capable_callers import run_case


if __name__ == "__main__":
    run_and_exit(run_case)
