"""In a container, ftruncate gives EPERM beside another mount's resizes."""

from case_setup import run_and_exit
from scenarios.contended_truncation import run_case


if __name__ == "__main__":
    run_and_exit(run_case)
