"""Another mount's append drops an accepted write whose mount cannot reach the array for more than
seven membership leases.
"""

from case_setup import run_and_exit
from scenarios.contended_outage import check_contended_outage

OPEN_BUG = "J7"

if __name__ == "__main__":
    run_and_exit(lambda: check_contended_outage(outage_seconds=17, membership_lease="2s",
                                                membership_renewal="500ms"))
