"""While a follower is down, a block server is added, and the first one's LUNs move. That server
later starts with a new LUN while there is no leader. Its empty watermark lets the follower and an
empty replica elect a leader without acknowledged files (P1).
"""

from case_setup import run_and_exit
from scenarios.replaced_witness import run_case


if __name__ == "__main__":
    run_and_exit(run_case)
