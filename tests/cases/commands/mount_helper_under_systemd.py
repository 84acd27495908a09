"""The process of mount.arenafs leaves the automounter's process group, where the kernel blocks its
access to the mount point, and stays in the login session that ran `mount`.

`findmnt` and `systemd-run` are mocks, because a test cannot use the machine's systemd.
"""

import os
import shutil
import subprocess
from pathlib import Path

import harness
from case_faults import enter_mount_namespace
from case_setup import assert_correct, run_and_exit, start_cluster

MOCKS = {
    "findmnt": f'[[ $* == *autofs* ]] && exec test "$IS_AUTOMOUNTED" = True\n'
               f'exec {shutil.which("findmnt")} "$@"\n',
    "systemd-run": '[[ $1 == --scope ]] || exit 1\nwhile [[ $1 == --* ]]; do shift; done\n'
                   'HAS_OWN_SCOPE=1 exec "$@"\n',
}


def run_case():
    enter_mount_namespace()
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/run"], check=True)
    os.makedirs("/run/systemd/system")
    with start_cluster(mounts=0, metadata_servers=1, size="64M") as cluster:
        prefix = cluster.directory / "prefix"
        for name in ("bin", "sbin"):
            (prefix / name).mkdir(parents=True)
        (prefix / "bin/arenafs").symlink_to(harness.ARENAFS)
        shutil.copy("packaging/mount.arenafs.sh", prefix / "sbin/mount.arenafs")
        for name, text in MOCKS.items():
            (prefix / "bin" / name).write_text("#!/bin/bash\n" + text)
            (prefix / "bin" / name).chmod(0o755)
        failures = []
        for is_automounted in (False, True):
            name = f"render-{int(is_automounted)}"
            cluster.run_command("keygen", "--mount", name)
            mount_point = cluster.directory / name
            mount_point.mkdir()
            subprocess.run(
                ["bash", prefix / "sbin/mount.arenafs",
                 f"arenafs:{cluster.load_config()['volume_id']}", mount_point, "-o",
                 f"name={name},config={cluster.config_path},log={mount_point}.log"],
                env=os.environ | {"PATH": f"{prefix}/bin:{os.environ['PATH']}",
                                  "IS_AUTOMOUNTED": str(is_automounted)}, check=True, timeout=60)
            try:
                pid = int(subprocess.check_output(
                    ["pgrep", "--oldest", "-f", f"arenafs mount .* {mount_point}$"]))
                if (os.getpgid(pid) == os.getpgrp()) != is_automounted:
                    failures.append(f"wrong process group with is_automounted={is_automounted}")
                if b"HAS_OWN_SCOPE" not in Path(f"/proc/{pid}/environ").read_bytes():
                    failures.append("the process has no scope of its own")
            finally:
                subprocess.run(["umount", "--lazy", mount_point])
            harness.wait_until(lambda: harness.get_process_state(pid) in "XZ", f"{name} exited")
    print("failures:", failures)
    assert_correct(not failures)


if __name__ == "__main__":
    run_and_exit(run_case)
