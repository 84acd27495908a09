"""The entries below a restored directory keep its old path when it is renamed, so `trash list`,
`restore` and `purge` of the new path miss them. A later directory with the old name receives them.

The directory returns as a new inode, while its remaining entries keep the deleted one as their
parent. Promise TR3 ("a path that follows directory renames").
"""

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "G2"


def run_case():
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        cluster.run_command("trash", "set", "/", "--keep", "24h")
        shot = cluster.get_mount_path(0) / "sh010"
        shot.mkdir()
        for data in ("first version", "second version"):
            (shot / "scene").write_text(data)
        (shot / "scene").unlink()
        if not IS_CONTROL:
            shot.rmdir()
        cluster.run_command("trash", "restore", "/sh010")
        shot.rename(shot.with_name("sh020"))
        entries = cluster.run_json_command("trash", "list", "/")["entries"]
        paths = [entry["path"] for entry in entries]
        print(f"paths in the trash: {paths}")
        assert_correct(paths == ["/sh020/scene"])


if __name__ == "__main__":
    run_and_exit(run_case)
