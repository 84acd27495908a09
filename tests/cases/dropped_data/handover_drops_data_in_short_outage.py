"""Another mount's append drops an accepted write whose mount cannot reach the array for 9 s."""

from case_setup import run_and_exit
from scenarios.contended_outage import check_contended_outage

if __name__ == "__main__":
    run_and_exit(lambda: check_contended_outage(outage_seconds=9))
