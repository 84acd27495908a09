"""While A's daemon is stopped, a mapping on A shows the byte that B has replaced and closed.

The control leaves out the pause.
"""

import mmap
import multiprocessing
from pathlib import Path

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "N322"
STALE_EXIT_CODE = 3


def load_first_byte(mapping: mmap.mmap) -> None:
    raise SystemExit(STALE_EXIT_CODE if mapping[:1] == b"o" else 0)


def replace_first_byte(path: Path) -> None:
    with open(path, "r+b", 0) as file:
        file.write(b"n")


def run_case() -> None:
    with start_cluster(mounts=2, size="64M") as cluster:
        path_a, path_b = (path / "file" for path in cluster.get_mount_paths())
        path_b.write_bytes(b"o")
        with (open(path_a, "rb") as file,
              mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as mapping):
            assert mapping[:1] == b"o"
            reader = multiprocessing.Process(target=load_first_byte, args=(mapping,))
            with cluster.pause_processes(*([] if IS_CONTROL else ["mount-0"])):
                replace_first_byte(path_b)
                reader.start()
                # The exit closes the file, which waits for the daemon too.
                reader.join(1)
            reader.join()
        assert reader.exitcode in (0, STALE_EXIT_CODE), f"exit_code={reader.exitcode}"
        assert_correct(reader.exitcode == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
