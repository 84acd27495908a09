"""N305 with a new LUN: the lagging replica is paused instead of killed, and was once the leader, so
its cached watermark has a claimed term. It is elected without acknowledged files (P1).
"""

from case_setup import run_and_exit
from scenarios.replaced_witness import run_case

if __name__ == "__main__":
    run_and_exit(lambda: run_case(is_paused_leader=True))
