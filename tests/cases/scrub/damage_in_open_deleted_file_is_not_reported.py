"""A checksum mismatch in a deleted file that is still open gives EIO to its reader, and is reported
nowhere: not by a scrub pass, `scrub findings`, `fsck` or `events`.

is_slice_reachable() hides the findings of every unlinked inode, also of one that is in use, and a
mismatch gives no `failed_read` event. Promises P4, S2 and S6.
"""

import os

from case_calls import punch_hole, try_call
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, run_and_print, start_cluster

OPEN_BUG = "G9"


# --control does not delete the file.
def run_case():
    with start_cluster(mounts=2, size="256M", paths=2) as cluster:
        path = cluster.get_mount_path(0) / "texture"
        path.write_bytes(os.urandom(MIB))
        extent = cluster.run_json_command("info", path)["extents"][0]
        with open(cluster.get_mount_path(1) / "texture", "rb", 0) as reader:
            if not IS_CONTROL:
                path.unlink()
            with open(cluster.get_lun_paths()[extent["lun_id"]], "r+b", 0) as lun:
                assert punch_hole(lun.fileno(), extent["lun_offset"], 8192) == 0
            outcome = try_call(reader.read, 4096)
            print(f"read: {outcome}")
            assert outcome != "ok"
            scrub_pass, _, check = (run_and_print(cluster, *arguments) for arguments in [
                ("scrub", "run", "--wait"), ("scrub", "findings"), ("fsck",)])
            events = cluster.get_events()
            print(f"events={events}")
        assert_correct(scrub_pass.returncode == 1 or check.returncode == 1 or events)


if __name__ == "__main__":
    run_and_exit(run_case)
