"""On a full copy-on-write file system without a reserve, mutations give EIO (N205). An immutable
directory on Btrfs stands in for ZFS, which cannot preallocate.
"""

from case_setup import run_and_exit
from scenarios.full_btrfs import run_case

if __name__ == "__main__":
    run_and_exit(lambda: run_case(has_reserve=False))
