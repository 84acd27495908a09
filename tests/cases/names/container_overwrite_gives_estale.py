"""A container's overwrites of a file that another mount has extended give ESTALE."""

import os
import subprocess

from case_calls import try_call, write_file
from case_containers import start_cluster_for_container
from case_setup import assert_correct, run_and_exit


def run_sql(mount, statement):
    result = subprocess.run(["sqlite3", f"{mount}/shots.db", statement], capture_output=True,
                            text=True)
    return result.stderr.strip()


def overwrite_header(path):
    descriptor = os.open(path, os.O_RDWR)
    os.fstat(descriptor)
    result = try_call(os.pwrite, descriptor, b"header", 0)
    os.close(descriptor)
    return result


def run_case():
    with start_cluster_for_container(mounts=2, size="1G") as cluster:
        mount_a, mount_b = cluster.get_mount_paths()
        write_file(f"{mount_a}/file", b"")
        write_file(f"{mount_b}/file", bytes(100))
        results = [overwrite_header(mount_a / "file") for _ in range(3)]
        print(f"three opens and writes at offset 0: {results}")
        assert not run_sql(mount_a, "create table shots(data)")
        assert not run_sql(mount_b, "insert into shots values (randomblob(9000))")
        errors = [run_sql(mount_a, "update shots set data = randomblob(9000)") for _ in range(3)]
        print(f"three SQLite updates: {errors}")
    assert_correct(not any(errors))
    assert_correct("Stale file handle" not in results)


if __name__ == "__main__":
    run_and_exit(run_case)
