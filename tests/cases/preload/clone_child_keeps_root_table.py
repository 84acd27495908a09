"""A child of clone(2) or _Fork(3) keeps the library's access as root after setuid(2) (PL10, D11).

No handler of fork(2) runs, so reset_process_state() takes the child for one of vfork(2) and drops
nothing. Sandboxes create their children in this way. Every call goes through libc.
"""

import os
import subprocess
import sys

from case_calls import write_file
from case_preload import run_python
from case_setup import ARENAFS, IS_CONTROL, assert_correct, run_and_exit, start_mounts

JOB_SOURCE = """
import contextlib, ctypes, os, platform, signal, sys, time
directory, function_name = sys.argv[1] + "/private/keys", sys.argv[2]
# The library serves a mount only once that has a cache lease.
for _ in range(20):
    with open(directory + "/license", "rb") as file:
        file.read()
    time.sleep(0.02)
libc = ctypes.PyDLL(None)
if function_name == "clone":
    number = {"x86_64": 56, "aarch64": 220}[platform.machine()]
    child_id = libc.syscall(number, int(signal.SIGCHLD), None, None, None, None)
else:
    child_id = getattr(libc, function_name)()
if child_id != 0:
    sys.exit(os.waitstatus_to_exitcode(os.waitpid(child_id, 0)[1]))
os.setgroups([])
os.setgid(3000)
os.setuid(3000)
assert not os.access(directory + "/license", os.R_OK)
print("ready", flush=True)
name = sys.stdin.readline().strip().encode()
for descriptor in range(3, 1024):
    with contextlib.suppress(OSError):
        print("read:", os.read(os.open("license", os.O_RDONLY, dir_fd=descriptor), 99))
with open("/proc/self/maps") as maps:
    for fields in map(str.split, maps.readlines()):
        start, end = (int(address, 16) for address in fields[0].split("-"))
        if (fields[1] == "r--s" and "memfd" in "".join(fields[5:]) and end - start < 64 << 20
                and name in ctypes.string_at(start, end - start)):
            print("name in a mapping:", name)
"""


def run_job(mount, function_name):
    command = [ARENAFS, "run", "--", sys.executable, "-c", JOB_SOURCE, mount, function_name]
    with subprocess.Popen(command, text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as job:
        assert job.stdout.readline() == "ready\n"
        later_name = f"unannounced-{function_name}"
        os.mkdir(f"{mount}/private/{later_name}")
        run_python("import os, sys; [os.stat(sys.argv[1]) for _ in range(20)]",
                   f"{mount}/private/{later_name}")
        output = job.communicate(later_name + "\n")[0]
    assert job.returncode == 0
    print(f"child of {function_name}, as uid 3000: {output!r}")
    return output


def run_case():
    """--control uses fork(2), with the library."""
    with start_mounts("--size", "256M", mount_count=1) as (_, mount):
        os.chmod(mount, 0o755)
        os.makedirs(f"{mount}/private/keys")
        os.chmod(f"{mount}/private/keys", 0o755)
        os.chmod(f"{mount}/private", 0o700)
        write_file(f"{mount}/private/keys/license", b"only for root")
        os.chmod(f"{mount}/private/keys/license", 0o644)
        function_names = ["fork"] if IS_CONTROL else ["clone", "_Fork"]
        outputs = [run_job(mount, name) for name in function_names]
    assert_correct(not any(outputs))


if __name__ == "__main__":
    run_and_exit(run_case)
