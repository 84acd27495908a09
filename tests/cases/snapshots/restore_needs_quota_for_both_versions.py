"""`snapshot restore` fails with a quota error, at each repetition, although the directory is below
its quota before and after the restore, and the restore would not change its total.

Each file is copied to a temporary name beside the version that it replaces, and up to 64 of these
copies count against the quota at once. At an inode limit no changed file can be restored. Promises
SN10 ("can be repeated after a failure") and Q7.
"""

from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, run_and_print, start_cluster

OPEN_BUG = "G15"
DATA = b"d" * (6 * MIB)


def run_case():
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        shot = cluster.get_mount_path(0) / "shot"
        shot.mkdir()
        (shot / "cache").write_bytes(DATA)
        cluster.run_command("quota", "set", "/shot", "--bytes", "20MiB" if IS_CONTROL else "10MiB")
        cluster.run_command("snapshot", "create", "/shot", "daily")
        with open(shot / "cache", "r+b") as file:
            file.write(b"damage")
        for _ in range(2):
            run_and_print(cluster, "snapshot", "restore", "/shot", "daily")
        assert_correct((shot / "cache").read_bytes() == DATA)


if __name__ == "__main__":
    run_and_exit(run_case)
