"""The daemon's own open breaks a program's write lease, which sends it SIGIO.

No other process opens the file. The control loads no page, so the daemon needs no writeback.
"""

from case_setup import assert_correct, run_and_exit, start_mounts
from scenarios.file_lease import is_lease_broken


def run_case():
    with start_mounts("--size", "256M", mount_count=1) as (_, mount):
        assert_correct(not is_lease_broken(mount))


if __name__ == "__main__":
    run_and_exit(run_case)
