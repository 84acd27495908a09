"""After setuid(2), a process keeps the preload library's access as root (PL10, D11).

The wrappers of setuid and its variants detach only the block caches. The O_PATH descriptors of the
directories that root has passed stay open, and reach files behind a directory with mode 0700.
Root's table stays mapped too, and shows the names that other processes of root look up later.
The program itself has closed every descriptor before it drops its privileges.
"""

import os
import subprocess

from case_calls import write_file
from case_preload import make_python_command, run_python
from case_setup import assert_correct, run_and_exit, start_mounts

OPEN_BUG = "G7"
JOB_SOURCE = """
import contextlib, ctypes, os, sys, time
directory = sys.argv[1] + "/private/keys"
# The library serves a mount only once that has a cache lease.
for _ in range(20):
    with open(directory + "/license", "rb") as file:
        file.read()
    time.sleep(0.02)
os.setgroups([])
os.setgid(3000)
os.setuid(3000)
print("ready", flush=True)
name = sys.stdin.readline().strip().encode()
for descriptor in os.listdir("/proc/self/fd"):
    with contextlib.suppress(OSError), open(f"/proc/self/fd/{descriptor}/license") as file:
        print("read:", file.read())
with open("/proc/self/maps") as maps:
    for fields in map(str.split, maps.readlines()):
        start, end = (int(address, 16) for address in fields[0].split("-"))
        if (fields[1] == "r--s" and "memfd" in "".join(fields[5:]) and end - start < 64 << 20
                and name in ctypes.string_at(start, end - start)):
            print("name in a mapping:", name)
assert not os.access(directory + "/license", os.R_OK)
"""


def run_case():
    with start_mounts("--size", "1G", mount_count=1) as (_, mount):
        os.chmod(mount, 0o755)
        os.makedirs(f"{mount}/private/keys")
        os.chmod(f"{mount}/private/keys", 0o755)
        os.chmod(f"{mount}/private", 0o700)
        write_file(f"{mount}/private/keys/license", b"only for root")
        os.chmod(f"{mount}/private/keys/license", 0o644)
        with subprocess.Popen(make_python_command(JOB_SOURCE, mount), text=True,
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE) as job:
            assert job.stdout.readline() == "ready\n"
            later_name = "unannounced-title"
            os.mkdir(f"{mount}/private/{later_name}")
            run_python("import os, sys; [os.stat(sys.argv[1]) for _ in range(20)]",
                       f"{mount}/private/{later_name}")
            output = job.communicate(later_name + "\n")[0]
        assert job.returncode == 0
    print(f"as uid 3000:\n{output}")
    assert_correct(not output)


if __name__ == "__main__":
    run_and_exit(run_case)
