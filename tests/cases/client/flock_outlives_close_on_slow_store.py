"""A flock(2) with LOCK_NB is refused after the holder's close, because a commit is slow."""

from case_setup import run_and_exit
from flock_outlives_close import is_lock_refused

if __name__ == "__main__":
    run_and_exit(lambda: is_lock_refused(stall_seconds=2))
