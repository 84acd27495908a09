"""After a Btrfs snapshot of the LUNs' subvolume, mutations give EIO on a full file system, because
the snapshot shares the blocks of the reserve.
"""

from case_setup import run_and_exit
from scenarios.full_btrfs import run_case

if __name__ == "__main__":
    run_and_exit(lambda: run_case(has_snapshot=True))
