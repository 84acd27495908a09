"""As container_truncation_gives_eperm, while another mount also writes to the log (D1)."""

from case_setup import run_and_exit
from container_truncation_gives_eperm import is_truncation_refused

if __name__ == "__main__":
    run_and_exit(lambda: is_truncation_refused(has_remote_writer=True))
