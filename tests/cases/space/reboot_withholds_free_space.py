"""After ordinary power losses of the block server's host, an almost empty volume gives ENOSPC."""

from case_setup import run_and_exit
from scenarios.rebooted_host import run_case


if __name__ == "__main__":
    run_and_exit(run_case)
