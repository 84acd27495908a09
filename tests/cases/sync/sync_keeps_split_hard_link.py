"""After two hard links of the source have become separate files, `sync --verify` exits with 0 and
keeps them as one inode. One name gets the other's owner and mode, and a write to one overwrites the
other (SY1, SY3, SY7).
"""

import os
import shutil

from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster

OPEN_BUG = "G5"
NAMES = ("published.exr", "private.exr")


def describe_files(directory):
    return [(name, status.st_uid, oct(status.st_mode), status.st_nlink)
            for name in NAMES for status in [os.stat(directory / name)]]


# --control omits the first run, so the destination never has the hard link.
def run_case():
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        source = cluster.directory / "source"
        destination = cluster.get_mount_path(0) / "show"
        source.mkdir()
        published, private = (source / name for name in NAMES)
        published.write_bytes(b"version 1")
        os.link(published, private)
        if not IS_CONTROL:
            cluster.run_command("sync", source, "/show")

        # The equivalent of `cp -p private.exr tmp; mv tmp private.exr`.
        shutil.copy2(private, source / "tmp")
        os.rename(source / "tmp", private)
        os.chown(private, 1001, 1001)
        os.chmod(private, 0o600)
        result = run_and_print(cluster, "sync", source, "/show", "--verify")

        expected, actual = describe_files(source), describe_files(destination)
        (destination / NAMES[1]).write_bytes(b"version 2")
        published_data = (destination / NAMES[0]).read_bytes()
        print(f"expected={expected}\nactual={actual}\npublished_data={published_data}")
        assert_correct(result.returncode != 0
                       or (actual == expected and published_data == b"version 1"))


if __name__ == "__main__":
    run_and_exit(run_case)
