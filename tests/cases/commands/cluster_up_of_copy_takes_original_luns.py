"""`cluster up` of a copy of a stopped cluster with --data-dir uses the original's LUNs, after which
the original does not start (P1). The control has the default data directory.
"""

from case_setup import run_and_exit
from scenarios.cluster_copy import run_case


if __name__ == "__main__":
    run_and_exit(run_case)
