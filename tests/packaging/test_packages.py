"""The packages and `cmake --install` work outside the checkout, with mount(8) and fstab."""

import os
import re
import signal
import subprocess
from contextlib import ExitStack
from pathlib import Path

from harness import BUILD_DIRECTORY, SMALL_FARM, TIMEOUT_SECONDS, wait_until
from system_calls import requires_root

pytestmark = requires_root


def run_program(*arguments, timeout=TIMEOUT_SECONDS, **options):
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True,
                            timeout=timeout, **options)
    assert result.returncode == 0, f"{arguments}: {result.stdout}{result.stderr}"
    return result.stdout


def build_package(generator, pattern, directory):
    # Compression takes as long as the CPUs need, and does not run the product.
    run_program("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-G", generator,
                "-B", directory, cwd=directory, timeout=None)
    [path] = directory.glob(pattern)
    return path


def list_library_paths(executable):
    return dict(re.findall(r"(\S+) => (\S+)", run_program("ldd", executable)))


def check_preload_library(prefix, path):
    """The installed `arenafs run` finds the installed library, which attaches to the mount."""
    maps = run_program(prefix / "bin/arenafs", "run", "--", "bash", "-c",
                       'test -e "$0"; cat /proc/$$/maps; true', path / "absent")
    assert f"{prefix}/lib/arenafs/libarenafs_preload.so" in maps and "memfd:arenafs" in maps


def check_administration(prefix, cluster):
    """The installation has the exports, and its commands move data in and off a LUN."""
    def run_command(*arguments):
        return run_program(prefix / "bin/arenafs", *arguments, "--config", cluster.config_path,
                           cwd="/")

    run_command("sync", prefix / "share/arenafs", "/share", "--verify")
    run_command("lun", "remove", cluster.get_status()["luns"][0]["id"])
    for name, text in {"smb.conf": "/mnt/arenafs", "arenafs.exports": "\n/arenafs "}.items():
        assert text in (cluster.get_mount_path(0) / "share" / name).read_text()
    assert "root" in run_command("du", "--by", "user", "/share")


def check_tarball(directory, cluster):
    run_program("tar", "-xf", build_package("TGZ", "*.tar.gz", directory), "-C", directory,
                "--strip-components=1")
    executable = directory / "bin/arenafs"
    run_program(executable, "cluster", "up", cluster.directory, "--mounts", 2, "--size", "512M")
    run_program(directory / "bin/arenafs-bench", "farm", *cluster.get_mount_paths(),
                "--duration", 1, *SMALL_FARM)
    check_preload_library(directory, cluster.get_mount_path(0))
    process_directory = Path(f"/proc/{cluster.get_pid('mount-0')}")
    assert (process_directory / "comm").read_text() == "arenafs\n"
    mapped_paths = set(re.findall(r" (/\S+\.so\S*)", (process_directory / "maps").read_text()))
    assert {Path(path).parent for path in mapped_paths} == {directory / "lib/arenafs"}
    config_path = cluster.write_config_variant("names.toml", {"127.0.0.1": "localhost"})
    run_program(executable, "status", "--config", config_path)
    for _ in range(2):
        run_program(executable, "mount", "--takeover", cluster.get_mount_path(0))
    check_administration(directory, cluster)
    run_program(executable, "cluster", "down", cluster.directory)


def check_installation(prefix):
    run_program("cmake", "--install", BUILD_DIRECTORY, "--prefix", prefix)
    executable = prefix / "bin/arenafs"
    assert not [path for path in list_library_paths(executable).values() if "/build/" in path]
    unit = (prefix / "lib/systemd/system/arenafs-block-server@.service").read_text()
    assert "ExecStart=arenafs block-server" in unit
    unit = (prefix / "lib/systemd/system/arenafs-mount@.service").read_text()
    assert "--restart %f" in unit and "ExecReload=arenafs mount --takeover %f" in unit
    manual = (prefix / "share/man/man8/arenafs.8").read_text()
    assert r".SS \&scrub run" in manual and r"\-\-wait" in manual

    def complete_words(*words):
        script = ('source "$1"; shift; COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1)); '
                  '_complete_arenafs "$1"; echo "${COMPREPLY[@]}"')
        completion = prefix / "share/bash-completion/completions/arenafs"
        return run_program("bash", "-c", script, "-", completion, executable, *words).split()

    assert complete_words("scrubb") == ["scrubber"]
    assert complete_words("scrub", "res") == ["resume"]
    assert complete_words("scrub", "run", "--config", "file", "--w") == ["--wait"]
    assert complete_words("status", "--config", "") == []


def check_debian_package(directory, cluster, cleanups):
    package_path = build_package("DEB", "*.deb", directory)
    assert "libprotobuf" in run_program("dpkg-deb", "--field", package_path, "Depends")
    run_program("dpkg-deb", "--extract", package_path, directory)
    namespace = cluster.start_child(
        "unshare", "--mount", "sh", "-ec",
        f"mount -t overlay -o lowerdir={directory}/usr:/usr overlay /usr; "
        "mount -t tmpfs run /run; echo; exec cat",
        stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert namespace.stdout.readline() == "\n"

    def run_script(script):
        return subprocess.run(
            ["nsenter", f"--mount=/proc/{namespace.pid}/ns/mnt", "sh", "-ec",
             f"cd {directory}; {script}"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
            text=True, timeout=TIMEOUT_SECONDS)

    # A mount that a failed check leaves would keep its daemon and the namespace alive.
    cleanups.callback(run_script, "umount --lazy 'a b' other")

    def expect_success(script):
        result = run_script(script)
        assert result.returncode == 0, result.stdout

    def expect_error(script, message):
        result = run_script(script)
        assert result.returncode != 0 and message in result.stdout, result.stdout

    check_preload_library(directory / "usr", cluster.get_mount_path(0))
    check_administration(directory / "usr", cluster)
    host_name = os.uname().nodename.split(".")[0]
    cluster.run_command("keygen", "--mount", host_name, "--mount", "viewer")
    options = f"config={cluster.config_path},log={directory}/mount.log"
    source = f"arenafs:{cluster.load_config()['volume_id']}"
    (directory / "fstab").write_text(
        f"{source} {directory}/a\\040b arenafs _netdev,{options} 0 0\n")
    expect_success("mkdir 'a b' other; mount --all --fstab fstab; mount --all --fstab fstab")
    expect_success(f"arenafs-bench farm 'a b' {cluster.get_mount_path(0)} --duration 1 "
                   + " ".join(SMALL_FARM))

    expect_success("cd 'a b'; exec 3>log; arenafs mount --takeover \"$PWD\"; echo text >&3; ls")
    assert (cluster.get_mount_path(0) / "log").read_text() == "text\n"
    daemon_id = re.findall(r"pid=(\d+) has taken", (directory / "mount.log").read_text())[-1]
    os.kill(int(daemon_id), signal.SIGKILL)
    wait_until(lambda: cluster.get_status()["fence_count"] == 1
               and run_script("cat 'a b/log'").stdout == "text\n", "the mount has returned")

    expect_error(f"mount -t arenafs arenafs other -o {options}", "arenafs:VOLUME_ID")
    expect_error(f"mount -t arenafs arenafs:archive other -o {options},name=viewer",
                 'expected "archive"')
    mount_command = f"mount -t arenafs {source} other -o {options}"
    expect_error("mount --fstab fstab \"$PWD/a b\"", "already mounted")
    expect_error(mount_command, f"name={host_name} is in use")
    expect_error(f"{mount_command},name=unknown", "unknown.key does not exist")
    expect_error(f"{mount_command},name=viewer,suid,hard", "not in")
    expect_success(f"{mount_command},name=viewer,ro; ls other/arenafs-bench")
    expect_error("touch other/file", "Read-only file system")
    expect_success("umount 'a b' other")
    for name in (host_name, "viewer"):
        wait_until(lambda: cluster.get_member(name)["state"] == "left", f"{name} left")
    assert cluster.get_status()["fence_count"] == 1


# One test, because all three write the same files in the build directory.
def test_installed_programs_work(scratch_directory, create_cluster, start_cluster):
    cluster = start_cluster(mounts=1)
    directories = [scratch_directory / name for name in ("tarball", "prefix", "package")]
    for directory in directories:
        directory.mkdir()
    check_tarball(directories[0], create_cluster("tarball-cluster"))
    check_installation(directories[1])
    check_preload_library(directories[1], cluster.get_mount_path(0))
    with ExitStack() as cleanups:
        check_debian_package(directories[2], cluster, cleanups)
