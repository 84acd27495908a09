"""A scrub pass does not report damage to a file in the trash. `scrub run --wait` and `fsck`
succeed, `scrub findings` is empty, and `trash restore` then succeeds with a file whose read gives
EIO. `lun remove` fails because of that extent, and refers to the empty list of findings.

is_slice_reachable() hides the findings of retained inodes. Promises P4, B4 and LR4.
"""

from case_calls import try_call
from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster
from harness import wait_until

OPEN_BUG = "G9"


# --control does not delete the damaged file.
def run_case():
    with start_cluster(mounts=2, size="256M", paths=2) as cluster:
        cluster.run_command("trash", "set", "/", "--keep", "24h")
        cluster.run_command("scrub", "pause")
        cluster.write_damaged_file("scene")
        path = cluster.get_mount_path(0) / "scene"
        lun_id = cluster.run_json_command("info", path)["extents"][0]["lun_id"]
        if not IS_CONTROL:
            path.unlink()
            wait_until(lambda: cluster.get_status()["trash_bytes"] > 0, "the trash kept the file")
        cluster.run_command("scrub", "resume")

        reports = [run_and_print(cluster, *arguments) for arguments in [
            ("scrub", "run", "--wait"), ("scrub", "findings"), ("fsck",),
            ("lun", "remove", lun_id)]]
        if not IS_CONTROL:
            run_and_print(cluster, "trash", "restore", "/scene")
        outcome = try_call((cluster.get_mount_path(1) / "scene").read_bytes)
        print(f"read: {outcome}")
        assert outcome != "ok"
        assert_correct(reports[0].returncode == 1 and "scene" in reports[1].stdout)


if __name__ == "__main__":
    run_and_exit(run_case)
