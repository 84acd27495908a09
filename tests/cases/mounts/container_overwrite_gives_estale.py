"""In a container's mount, overwrites of a file that another mount has extended give ESTALE (D1).

The daemon has its own PID namespace and lacks CAP_DAC_READ_SEARCH, as by Docker's default.
The error persists through fstat(2), locks and a new open. The control keeps the capability.
"""

import os
import subprocess

from case_calls import try_call, write_file
from case_faults import restart_mount_with_prefix
from case_setup import IS_CONTROL, run_and_exit, start_cluster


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
    with start_cluster(mounts=2, size="1G") as cluster:
        prefix = () if IS_CONTROL else ("setpriv", "--bounding-set", "-dac_read_search")
        restart_mount_with_prefix(cluster, "unshare", "--pid", "--fork", "--kill-child", *prefix)
        mount_a, mount_b = cluster.get_mount_paths()
        write_file(f"{mount_a}/file", b"")
        write_file(f"{mount_b}/file", bytes(100))
        results = [overwrite_header(mount_a / "file") for _ in range(3)]
        print(f"three opens and writes at offset 0: {results}")
        assert not run_sql(mount_a, "create table shots(data)")
        assert not run_sql(mount_b, "insert into shots values (randomblob(9000))")
        errors = [run_sql(mount_a, "update shots set data = randomblob(9000)") for _ in range(3)]
        print(f"three SQLite updates: {errors}")
    return any(errors) or "Stale file handle" in results


if __name__ == "__main__":
    run_and_exit(run_case)
