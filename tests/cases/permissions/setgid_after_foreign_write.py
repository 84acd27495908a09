"""A write or fallocate by a user outside the file's group keeps set-group-ID on a file of mode
2666.

Needs root. Source: xfstests generic/683, 684 and 685.
"""

import os
import stat

from case_setup import check_shared_directory, run_and_exit


OTHER_ID = 4200


def find_failure(directories):
    operations = {
        "fallocate": lambda descriptor: os.posix_fallocate(descriptor, 0, 4096),
        "write": lambda descriptor: os.write(descriptor, b"data"),
    }
    failures = []
    for name, run_operation in operations.items():
        with open(os.path.join(directories[0], name), "wb") as stream:
            os.fchmod(stream.fileno(), 0o2666)
            pid = os.fork()
            if pid == 0:
                os.setgroups([])
                os.setgid(OTHER_ID)
                os.setuid(OTHER_ID)
                run_operation(stream.fileno())
                os._exit(0)
            os.waitpid(pid, 0)
        mode = stat.S_IMODE(os.stat(os.path.join(directories[0], name)).st_mode)
        if mode != 0o666:
            failures.append(f"mode is {mode:o} after {name}, expected 666")
    return "; ".join(failures)


if __name__ == "__main__":
    run_and_exit(lambda: check_shared_directory(find_failure))
