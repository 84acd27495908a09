"""With the daemon in its own PID namespace, a handled signal ends a page fault's wait for the array
with EFAULT or SIGBUS (N208).
"""

from array_outage_kills_mapped_readers import run_case
from case_setup import run_and_exit

if __name__ == "__main__":
    run_and_exit(lambda: run_case("unshare", "--pid", "--fork", "--kill-child"))
