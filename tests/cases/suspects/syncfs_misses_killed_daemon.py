"""syncfs returns 0 if the daemon is killed before the commit. --control omits the kill."""

from case_setup import IS_CONTROL, run_and_exit
from syncfs_misses_mapped_stores import is_sync_early

if __name__ == "__main__":
    run_and_exit(lambda: is_sync_early(is_mapped=False, must_kill=not IS_CONTROL))
