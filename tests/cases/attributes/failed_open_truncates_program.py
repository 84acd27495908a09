"""open(O_RDONLY | O_TRUNC) of a running program fails with ETXTBSY, but has emptied the file."""

import os
import shutil
import subprocess

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts


def check_truncation():
    with start_mounts("--size", "256M", mount_count=1) as (_, mount):
        path = shutil.copy(shutil.which("sleep"), mount)
        expected_size = os.stat(path).st_size
        program = subprocess.Popen([path, "60"])
        try:
            os.close(os.open(path, (os.O_WRONLY if IS_CONTROL else os.O_RDONLY) | os.O_TRUNC))
            raise RuntimeError("open of a running program succeeded")
        except OSError as error:
            size = os.stat(path).st_size
            print(f"open failed with '{error.strerror}': size={size}, expected {expected_size}")
        finally:
            program.kill()
            program.wait()
    assert_correct(size == expected_size)


if __name__ == "__main__":
    run_and_exit(check_truncation)
