"""After crashes of a virtual machine that serves devices, an almost empty volume gives ENOSPC."""

from case_setup import run_and_exit
from scenarios.rebooted_host import run_case

OPEN_BUG = "N165"

if __name__ == "__main__":
    run_and_exit(lambda: run_case(uses_devices=True))
