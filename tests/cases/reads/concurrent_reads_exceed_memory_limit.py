"""32 threads that read and write make a mount grow by more than its memory_limit of 32 MiB."""

from case_setup import run_and_exit
from scenarios.mount_memory import check_mount_memory

OPEN_BUG = "N430"

if __name__ == "__main__":
    run_and_exit(lambda: check_mount_memory(thread_count=32))
