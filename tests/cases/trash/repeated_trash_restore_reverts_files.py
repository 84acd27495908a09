"""The repetition of a failed `trash restore DIRECTORY --replace` puts the bad versions back over
the files that the first attempt restored, and reports success.

A replaced file becomes the newest entry of its path, and the command selects the newest entries.
Each repetition therefore swaps the two groups of files, and the tree is never whole. Promise TR5
("can be repeated after a failure").
"""

from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, run_and_print, start_cluster

OPEN_BUG = "G2"
GOOD_DATA = b"g" * MIB
FILE_COUNT = 10


def run_case():
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        cluster.run_command("trash", "set", "/", "--keep", "24h")
        shot = cluster.get_mount_path(0) / "shot"
        shot.mkdir()
        paths = [shot / f"frame-{index}" for index in range(FILE_COUNT)]
        for data in (GOOD_DATA, b"bad"):
            for path in paths:
                path.write_bytes(data)
        arguments = ("trash", "restore", "/shot", "--replace")
        if not IS_CONTROL:
            # Any failure in the middle has the same effect, such as SIGINT or a lost quorum.
            cluster.run_command("quota", "set", "/shot", "--bytes", "5632KiB")
            assert run_and_print(cluster, *arguments).returncode != 0
            cluster.run_command("quota", "remove", "/shot")
        result = run_and_print(cluster, *arguments)
        bad_names = [path.name for path in paths if path.read_bytes() != GOOD_DATA]
        print(f"files with the bad version: {bad_names}")
        assert_correct(result.returncode != 0 or not bad_names)


if __name__ == "__main__":
    run_and_exit(run_case)
