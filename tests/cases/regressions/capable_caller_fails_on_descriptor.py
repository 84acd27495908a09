"""In a container, a capable caller's first futimens after B's chown fails."""

from capable_caller_gets_eperm import run_case
from case_setup import run_and_exit

if __name__ == "__main__":
    run_and_exit(lambda: run_case([("touch", "-d", "2020-01-01"), ("touch",)]))
