"""After B moves A's working directory, a relative unlink on A deletes a file of the old parent."""

import errno
import os
import time

from case_setup import assert_correct, run_and_exit, start_mounts


def run_case():
    with start_mounts("--size", "256M") as (directory, a, b):
        for path in ("/live/shot", "/archive"):
            os.makedirs(b + path)
        for path in ("/live/scene", "/archive/scene"):
            os.mknod(b + path)
        os.chdir(a + "/live/shot")
        os.rename(b + "/live/shot", b + "/archive/shot")
        time.sleep(3)
        try:
            working_directory = os.getcwd()
        except FileNotFoundError:
            working_directory = "ENOENT"
        os.unlink("../scene")
        results = {
            "getcwd is stale": working_directory != a + "/archive/shot",
            "unlink deleted live/scene": not os.path.exists(b + "/live/scene"),
        }
        try:
            os.rename(a + "/live", "moved")
        except OSError as error:
            results[f"valid rename gave {errno.errorcode[error.errno]}"] = True
    print(results)
    print(f"stale results: {sum(results.values())} of 3")
    assert_correct(not any(results.values()))


if __name__ == "__main__":
    run_and_exit(run_case)
