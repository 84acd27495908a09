"""Two `mount --exclusive` commands that start together both take the same name."""

from case_setup import run_and_exit
from scenarios.exclusive_mounts import run_case


if __name__ == "__main__":
    run_and_exit(run_case)
