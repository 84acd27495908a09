"""`backup create --keep` deletes the only backup of another volume in the same directory."""

from pathlib import Path

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


def run_case():
    with start_cluster(mounts=0, size="64M") as first, start_cluster(
        mounts=0, size="64M"
    ) as second:
        directory = first.directory / "backups"
        directory.mkdir()
        first_path = Path(
            first.run_json_command("backup", "create", directory, "--keep", 2)["path"]
        )
        for _ in range(2):
            second.run_command(
                "backup", "create", second.directory if IS_CONTROL else directory, "--keep", 2
            )
        print(f"the only backup of the first volume exists: {first_path.exists()}")
        assert_correct(first_path.exists())


if __name__ == "__main__":
    run_and_exit(run_case)
