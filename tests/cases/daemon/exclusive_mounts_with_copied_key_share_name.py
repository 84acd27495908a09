"""Two concurrent `mount --exclusive` commands with copies of one key both take its name."""

from case_setup import run_and_exit
from scenarios.exclusive_mounts import run_case

if __name__ == "__main__":
    run_and_exit(lambda: run_case(should_copy_keys=True))
