"""A mapped read below the size that fstat returned gets SIGBUS beside a local appender."""

from case_setup import run_and_exit
from scenarios.growing_mapping import run_case


if __name__ == "__main__":
    run_and_exit(run_case)
