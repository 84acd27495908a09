"""After a Btrfs snapshot of the LUNs' subvolume, mutations give EIO on a full file system, because
the snapshot shares the blocks of the reserve.
"""

from case_setup import run_and_exit
from full_btrfs_host_fails_deletion import run_case

if __name__ == "__main__":
    run_and_exit(lambda: run_case(has_snapshot=True))
