"""`arenafs top`, `arenafs info`, and the JSON of the reporting commands."""

import base64
import fcntl
import json
import os
import pty
import re
import termios
import unicodedata

import pytest
from fault_cluster import KIB, MIB
from file_agent import FileAgent
from harness import ARENAFS, TIMEOUT_SECONDS, expect_failure, wait_until
from monitored_cluster import HOSTILE_NAMES


def decode_path(entry):
    if "path_base64" in entry:
        return base64.b64decode(entry["path_base64"])
    return entry["path"].encode()


def test_top_ranks_the_busiest_mount_first(start_cluster):
    cluster = start_cluster(mounts=3)
    cluster.run_command("scrub", "pause")
    write_counts = [0]

    def report_writer():
        (cluster.get_mount_path(2) / "frame").write_bytes(bytes(MIB))
        write_counts[0] += 1
        report = cluster.run_json_command("top")
        return report["members"][0]["data_p99_seconds"] and report

    report = wait_until(report_writer, "a member reported writes")
    first, *others = report["members"]
    assert first["name"] == "mount-2"
    assert first["written_bytes_per_second"] == report["totals"]["written_bytes_per_second"] > 0
    assert [member["written_bytes_per_second"] for member in others] == [0, 0, 0]

    def report_idle_writer():
        member = cluster.run_json_command("top", "--sort", "name", "--limit", 3)["members"][-1]
        return member["total_written_bytes"] >= write_counts[0] * MIB and (
            member["written_bytes_per_second"] == 0) and member

    assert wait_until(report_idle_writer, "the rate fell to zero")["name"] == "mount-2"
    lines = cluster.run_command("top", "--limit", 2).stdout.splitlines()
    assert len(lines) == 4 and lines[0].split()[:4] == ["NAME", "STATE", "READ/S", "WRITE/S"]
    for flag, value in [("--sort", "size"), ("--interval", "0"), ("--interval", "nan"),
                        ("--limit", "-1")]:
        expect_failure("top", "--config", cluster.config_path, flag, value, message=flag)


def test_activity_reports_do_not_touch_the_log(start_cluster):
    cluster = start_cluster(mounts=1, metadata_servers=1)
    (cluster.get_mount_path(0) / "frame").write_bytes(b"data")
    cluster.run_scrub_pass()

    def reports_without_log_entry():
        def get_read_bytes():
            report = cluster.run_json_command("top", "--sort", "name")
            return report["members"][0]["total_read_bytes"]

        log_index, read_bytes = cluster.get_server("metadata-0")["applied_index"], get_read_bytes()
        assert path.read_bytes()
        wait_until(lambda: get_read_bytes() > read_bytes, "the read was reported")
        return cluster.get_server("metadata-0")["applied_index"] == log_index

    for index in range(10):
        path = cluster.get_mount_path(0) / f"plate-{index}"
        path.write_bytes(bytes(MIB))
        if reports_without_log_entry():
            return
    raise AssertionError("each of 10 reports was accompanied by a log entry")


@pytest.mark.skipif(os.geteuid() != 0, reason="runs a writer as another user")
def test_top_names_the_busiest_user_and_process(cluster):
    directory = cluster.get_mount_path(0) / "shot"
    directory.mkdir()
    directory.chmod(0o777)
    writers = []
    for index in range(2):
        with open(cluster.get_mount_path(index) / "shot" / str(index), "wb") as output:
            writers.append(cluster.start_child(
                "sh", "-c", "while printf %04000d 0; do sleep 0.01; done", stdout=output,
                user=54321))

    def find_user():
        users = cluster.run_json_command("top", "--by", "user", "--sort", "write")
        return users and users[0]["member_count"] == 2 and users[0]["uid"] == 54321 and users[0]

    def has_both_writers():
        return [(process["member"], process["pid"], process["command"])
                for process in cluster.run_json_command("top", "--by", "process", "--sort", "name")
                if process["written_bytes_per_second"] > 0] == [
                    (f"mount-{index}", writer.pid, "sh") for index, writer in enumerate(writers)]

    assert wait_until(find_user, "both mounts reported the user")["written_bytes_per_second"] > 0
    wait_until(has_both_writers, "both mounts reported their writers")
    assert cluster.run_command("top", "--by", "process").stdout.split()[:4] == [
        "MEMBER", "USER", "COMMAND", "PID"]
    expect_failure("top", "--by", "user", "--sort", "store", "--config", cluster.config_path,
                   message="only for members")


@pytest.mark.skipif(os.geteuid() != 0, reason="runs a reader as another user")
def test_top_does_not_count_the_closes_of_a_user_for_root(cluster):
    path = cluster.get_mount_path(0) / "frame"
    path.write_text("text")
    reader = cluster.start_child("sh", "-c", f"while true; do true <{path}; done", user=54321)

    def list_reader_uids():
        return [process["uid"] for process in cluster.run_json_command("top", "--by", "process")
                if process["pid"] == reader.pid]

    assert wait_until(list_reader_uids, "the mount has reported the reader") == [54321]


def test_live_top_fits_the_terminal_and_outlasts_the_leader(start_cluster):
    cluster = start_cluster(mounts=4, metadata_servers=1)
    reading_end, terminal = pty.openpty()
    termios.tcsetwinsize(terminal, (6, 70))
    cluster.start_child(ARENAFS, "top", "--config", cluster.config_path, "--interval", "0.1",
                        stdout=terminal)
    os.close(terminal)

    def read_screen():
        output = b""
        while not output.endswith(b"\x1b[J"):
            output += screens.read(1)
        return re.sub(r"\x1b\[.", "", output.decode())

    with open(reading_end, "rb") as screens:
        lines = read_screen().splitlines()
        assert len(lines) == 6 and max(map(len, lines)) < 70 and "live" in lines[-1]
        cluster.kill("metadata-0")
        wait_until(lambda: "no leader" in read_screen(), "top showed the outage")
        cluster.start()
        wait_until(lambda: "(all mounts)" in read_screen(), "top recovered")


def test_info_lists_extents_and_holders(cluster):
    path, other_path = (cluster.get_mount_path(index) / "frame" for index in range(2))
    data = os.urandom(5 * MIB)
    with open(path, "wb") as file:
        file.write(data)
        file.seek(8 * MIB)
        file.write(data[:KIB])
    info = cluster.run_json_command("info", path)
    assert (info["path"], info["type"], info["size"]) == ("/frame", "file", 8 * MIB + KIB)
    assert (info["inode"], info["write_lease"], info["locks"]) == (path.stat().st_ino, None, [])
    contents = bytearray(info["size"])
    for extent in info["extents"]:
        with open(cluster.get_lun_paths()[extent["lun_id"]], "rb") as lun:
            contents[extent["offset"]:extent["offset"] + extent["length"]] = os.pread(
                lun.fileno(), extent["length"], extent["lun_offset"])
    assert contents == path.read_bytes()

    def list_cache_holders():
        holders = cluster.run_json_command("info", path)["cache_leases"]
        return [holder["member"] for holder in holders]

    wait_until(lambda: other_path.stat() and "mount-1" in list_cache_holders(), "mount-1 cached it")
    wait_until(lambda: not list_cache_holders(), "the cache leases expired")

    agent = FileAgent(cluster)
    descriptor = cluster.hold_write_lease(agent, other_path)
    agent.run_call("flock", descriptor, fcntl.LOCK_SH)
    agent.run_call("lockf", descriptor, os.F_LOCK, 10)
    info = cluster.run_json_command("info", "/frame")
    holder = {"member": "mount-1", "generation": cluster.get_member("mount-1")["generation"]}
    assert info["write_lease"] == holder
    assert all(holder.items() <= lock.items() for lock in info["locks"])
    assert sorted((lock["kind"], lock["type"], lock["first_offset"], lock["last_offset"])
                  for lock in info["locks"]) == [("flock", "shared", 0, None),
                                                 ("record", "exclusive", 1000, 1009)]
    assert re.search(r"Write lease: +mount-1\n", cluster.run_command("info", "frame").stdout)


def test_info_pages_through_many_extents(start_cluster):
    cluster = start_cluster(mounts=1)
    offsets = range(0, 2500 * MIB, MIB)
    with open(cluster.get_mount_path(0) / "sparse", "wb", 0) as file:
        for offset in offsets:
            os.pwrite(file.fileno(), b"data", offset)
    info = wait_until(lambda: (info := cluster.run_json_command("info", "/sparse"))[
        "has_all_extents"] and info, "compaction ended")
    assert [(extent["offset"], extent["length"]) for extent in info["extents"]] == [
        (offset, 4) for offset in offsets]
    assert len(cluster.run_command("info", "/sparse").stdout.splitlines()) < 40


def test_info_resolves_paths_without_the_mount(start_cluster, scratch_directory):
    cluster = start_cluster(mounts=1)
    root = cluster.get_mount_path(0)
    (root / "shot/v2").mkdir(parents=True)
    (root / "shot/v2/frame").touch()
    for name, target in [("latest", "v2"), ("absolute", root / "shot/v2"), ("outside", "/usr"),
                         ("loop", "loop")]:
        (root / "shot" / name).symlink_to(target)
    (scratch_directory / "show").symlink_to(root / "shot")

    with cluster.pause_processes("mount-0"):
        for path in ["/shot/v2/frame", "shot//./v2/frame", "/../shot/latest/../v2/frame",
                     "/shot/absolute/frame", f"{root}/shot/latest/frame",
                     f"{scratch_directory}/show/v2/frame",
                     os.path.relpath(f"{root}/shot/v2/frame")]:
            assert cluster.run_json_command("info", path)["path"] == "/shot/v2/frame"
        assert cluster.run_json_command("info", "/shot/latest")["target"] == "v2"
        assert cluster.run_json_command("info", "/shot/latest/")["path"] == "/shot/v2"
        assert cluster.run_json_command("info", root)["path"] == "/"
        for path, message in [
                ("", "empty"), (f"{root}/absent", "No such file"), ("/usr", "from the root"),
                ("/shot/v2/frame/", "Not a directory"), ("/shot/loop/frame", "Too many levels"),
                ("/shot/outside/bin", "no mount of arenafs"), ("/" + "a" * 256, "255"),
                (os.fsdecode(b"/\xff"), "No such file"), ("/a" * 40000, "exceeds")]:
            expect_failure("info", "--config", cluster.config_path, path, message=message)


def test_reports_keep_hostile_names_as_text(cluster):
    agent = FileAgent(cluster)
    for name in HOSTILE_NAMES:
        cluster.write_damaged_file(name)
        cluster.hold_write_lease(agent, cluster.get_mount_path(1) / os.fsdecode(name[1:]))
    cluster.run_command("fence", "mount-1")
    cluster.run_scrub_pass()

    findings = cluster.run_json_command("scrub", "findings")
    assert set(map(decode_path, findings)) == {b"/" + name for name in HOSTILE_NAMES}
    events = [event for event in cluster.get_events() if event["kind"] == "failed_close"]
    assert set(map(decode_path, events)) == {b"/" + name[1:] for name in HOSTILE_NAMES}
    outputs = [cluster.run_command("events").stdout,
               cluster.run_command("scrub", "findings").stdout]
    assert outputs[1].count("\n") == len(HOSTILE_NAMES)
    for name in HOSTILE_NAMES:
        info = cluster.run_json_command("info", os.fsdecode(b"/" + name))
        assert decode_path(info) == b"/" + name and info["extents"][0]["has_finding"]
        outputs.append(cluster.run_command("info", os.fsdecode(b"/" + name)).stdout)
    assert {character for character in "".join(outputs)
            if unicodedata.category(character) in ("Cc", "Cf")} == {"\n"}


def test_every_reporting_command_prints_json(cluster):
    assert cluster.run_json_command("fsck")["is_clean"]
    assert cluster.run_json_command("scrub", "pause")["state"] == "paused"
    assert cluster.run_json_command("scrub", "run")["state"] == "paused"
    assert cluster.run_json_command("scrub", "resume")["state"] != "paused"
    assert cluster.run_json_command("scrub", "run", "--wait")["completed_pass_count"] >= 1
    generation = cluster.get_member("mount-1")["generation"]
    assert cluster.run_json_command("fence", "mount-1") == {"member": "mount-1",
                                                            "generation": generation}
    cluster.write_damaged_file(b"frame")
    for arguments in [("scrub", "run", "--wait"), ("fsck",)]:
        result = cluster.run_command(*arguments, "--json", check=False)
        assert (result.returncode, json.loads(result.stdout)["finding_count"]) == (1, 1)
    with open("/dev/full", "w") as full_device:
        process = cluster.start_child(ARENAFS, "events", "--json", "--config", cluster.config_path,
                                      stdout=full_device)
    assert process.wait(TIMEOUT_SECONDS) == 1


def test_numbers_are_decimal_and_never_empty(cluster):
    for text, expected_seconds in [("010", 10), ("10m", 600), ("1h30m", 5400), ("0", 0)]:
        settings = cluster.run_json_command("scrub", "set", "--interval", text, "--cap", "2GB/s")
        assert settings["interval_seconds"] == expected_seconds
        assert settings["bytes_per_second"] == 2_000_000_000
    for *arguments, message in [("scrub", "set", "--interval", "", "empty"),
                                ("scrub", "set", "--interval", "-5", "not between"),
                                ("scrub", "set", "--interval", "inf", "not between"),
                                ("backup", "adopt", "--lun", "", "not a non-negative integer"),
                                ("backup", "adopt", "--lun", "0x1", "not a non-negative integer")]:
        expect_failure(*arguments, "--config", cluster.config_path, message=message)
    expect_failure("cluster", "up", cluster.directory, "--block-servers", "010",
                   message="--block-servers 10 contradicts")
