"""After the array loses 65,920 small files, a complete pass lists only 65,536 of them (P4)."""

import multiprocessing
import subprocess

from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster


def write_files(directory, file_count):
    directory.mkdir()
    for index in range(file_count):
        (directory / str(index)).write_bytes(b"x" * 100)


def run_case():
    with start_cluster(mounts=4, block_servers=6, size="768M", arena_size="1M") as cluster:
        cluster.run_command("scrub", "pause")
        mount_paths = cluster.get_mount_paths()
        writer_count, file_count = 32, 20 if IS_CONTROL else 2060
        with multiprocessing.Pool(writer_count) as pool:
            pool.starmap(
                write_files,
                [
                    (mount_paths[index % 4] / str(index), file_count)
                    for index in range(writer_count)
                ],
            )
        # The array loses the contents of all arenas.
        for path in cluster.get_lun_paths():
            subprocess.run(
                ["fallocate", "--punch-hole", "--offset", "2MiB", "--length", "512MiB", path],
                check=True,
            )
        cluster.run_command("scrub", "set", "--cap", 0)
        cluster.run_command("scrub", "resume")
        assert run_and_print(cluster, "scrub", "run", "--wait").returncode == 1
        listed_count = len(
            {finding["path"] for finding in cluster.run_json_command("scrub", "findings")}
        )
        print(f"{listed_count} of {writer_count * file_count} damaged files are listed")
        assert_correct(listed_count >= writer_count * file_count)


if __name__ == "__main__":
    run_and_exit(run_case)
