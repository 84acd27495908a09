"""In a container, a capable caller's first futimens after B's chown fails."""

from case_setup import run_and_exit
from scenarios.capable_callers import run_case

if __name__ == "__main__":
    run_and_exit(lambda: run_case([("touch", "-d", "2020-01-01"), ("touch",)]))
