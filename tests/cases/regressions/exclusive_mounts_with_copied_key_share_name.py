"""Two concurrent `mount --exclusive` commands with copies of one key both take its name."""

from case_setup import run_and_exit
from concurrent_exclusive_mounts_share_name import run_case

if __name__ == "__main__":
    run_and_exit(lambda: run_case(should_copy_keys=True))
