"""`snapshot clone` commands that start together fence each other, and some of them fail with
"generation=N is fenced". `snapshot restore` joins in the same way.

choose_member_name() takes the first name `restore-N` that is free in the status, and the join
follows later. Commands that read the status before the first join choose the same name, and each
join fences its holder. Promises R10 and SN11.
"""

import subprocess
import time

from case_setup import ARENAFS, IS_CONTROL, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "G23"


def run_case():
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        template = cluster.get_mount_path(0) / "template"
        template.mkdir()
        for index in range(500):
            (template / str(index)).write_text("data")
        cluster.run_command("snapshot", "create", "/template", "v1")
        errors = []
        for round_index in range(8):
            clones = []
            for index in range(6):
                clones.append(cluster.start_child(
                    ARENAFS, "snapshot", "clone", "/template", "v1", f"/shot-{round_index}-{index}",
                    "--config", cluster.config_path, stdout=subprocess.DEVNULL,
                    stderr=subprocess.PIPE))
                if IS_CONTROL:
                    clones[-1].wait()
                time.sleep(round_index * 0.0005)
            outputs = [clone.communicate()[1] for clone in clones]
            errors += [text for clone, text in zip(clones, outputs) if clone.returncode != 0]
        fences = cluster.get_fences()
        print(f"fence_count={len(fences)}, failed clones: {len(errors)} of 48", *errors[:1])
        assert_correct(not errors and not fences)


if __name__ == "__main__":
    run_and_exit(run_case)
