"""After sparse LUN files have filled a Btrfs file system, unlink gives EIO. A block server that
starts there keeps its LUNs closed (N205). The control uses ext4.
"""

from case_setup import run_and_exit
from scenarios.full_btrfs import run_case


if __name__ == "__main__":
    run_and_exit(run_case)
