"""As container_truncation_of_shared_descriptor_gives_eperm, if no refresh reaches the log (D1).

The daemon lacks CAP_DAC_READ_SEARCH, and the other mount has renamed the log.
"""

from case_setup import run_and_exit
from container_truncation_gives_eperm import is_truncation_refused

if __name__ == "__main__":
    run_and_exit(lambda: is_truncation_refused(has_remote_writer=True, shares_descriptor=True,
                                               is_unreachable=True))
