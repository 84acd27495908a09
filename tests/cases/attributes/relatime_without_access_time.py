"""A read does not advance the access time, although the mount does not report noatime.

A purge by access time then selects files that are in use. Either updating the access time or
reporting ST_NOATIME passes. Source: ThinkParQ/beegfs#32.
"""

import os
import time

from case_setup import check_shared_directory, run_and_exit


def find_failure(directories):
    path = os.path.join(directories[0], "texture")
    with open(path, "wb") as stream:
        stream.write(b"data")
    old_time = time.time() - 200 * 86400
    os.utime(path, (old_time, old_time))
    with open(os.path.join(directories[1], "texture"), "rb") as stream:
        stream.read()
    time.sleep(2)
    age_days = (time.time() - os.stat(path).st_atime) / 86400
    flags = os.statvfs(directories[1]).f_flag
    if age_days > 1 and not flags & os.ST_NOATIME:
        return (
            f"st_atime is {age_days:.0f} days old after a read, "
            f"with ST_RELATIME={bool(flags & os.ST_RELATIME)} and ST_NOATIME=False"
        )
    return None


if __name__ == "__main__":
    run_and_exit(lambda: check_shared_directory(find_failure))
