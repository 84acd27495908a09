"""The rename of a small directory without hard links into a quota gives EXDEV, because a few files
elsewhere have over a million names (D1).

--control creates few links.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from case_calls import try_call
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

NEEDS_IDLE_MACHINE = True
FILE_COUNT = 64
LINK_COUNT = 10 if IS_CONTROL else 16_500


def run_case() -> None:
    with start_cluster(mounts=1, size="64M") as cluster:
        def create_links(file_index: int) -> None:
            os.mknod(root / "shot" / str(file_index))
            directory = root / f"links-{file_index}"
            directory.mkdir()
            os.mknod(directory / "file")
            for index in range(LINK_COUNT):
                os.link(f"{directory}/file", f"{directory}/{index}")

        root = cluster.get_mount_path(0)
        (root / "shot").mkdir()
        (root / "show").mkdir()
        cluster.run_command("quota", "set", root / "show", "--bytes", "1G")
        with ThreadPoolExecutor(FILE_COUNT) as executor:
            list(executor.map(create_links, range(FILE_COUNT)))
        print("rename:", try_call(os.rename, root / "shot", root / "show/shot"))
        assert_correct((root / "show/shot").exists())


if __name__ == "__main__":
    run_and_exit(run_case)
