"""A permission check on A combines the mode from before B's removal of an ACL with no ACL.

B alternates between two states that both deny, or both permit, one user. The kernel reads the mode
and the ACL in two requests. The control keeps the ACL.
"""

import os
import threading
from collections import Counter
from pathlib import Path

from case_calls import try_call
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from file_agent import FileAgent
from system_calls import (ACCESS_ACL_NAME, ACL_GROUP_OBJ, ACL_MASK, ACL_OTHER, ACL_USER,
                          ACL_USER_OBJ, UNPRIVILEGED_ID, encode_acl)

CHANGE_COUNT = 100


def make_acl(user_bits: int | None, other_bits: int) -> bytes:
    """Without `user_bits`, the value sets the mode and removes the ACL in one step."""
    entries = [(ACL_USER_OBJ, 7, -1), (ACL_GROUP_OBJ, other_bits, -1), (ACL_OTHER, other_bits, -1)]
    if user_bits is not None:
        entries += [(ACL_USER, user_bits, UNPRIVILEGED_ID), (ACL_MASK, 5, -1)]
    return encode_acl(sorted(entries))


def count_outcomes(agent: FileAgent, path_a: Path, path_b: Path, bits: int) -> Counter[bool]:
    """Each state gives the agent's user the permission `bits`."""
    values = [make_acl(bits, 5 - bits), make_acl(bits if IS_CONTROL else None, bits)]

    def change_states() -> None:
        for index in range(CHANGE_COUNT):
            os.setxattr(path_b, ACCESS_ACL_NAME, values[index % 2])

    os.setxattr(path_b, ACCESS_ACL_NAME, values[1])
    thread = threading.Thread(target=change_states)
    thread.start()
    outcomes: Counter[bool] = Counter()
    while thread.is_alive():
        outcomes[agent.run_call("access", path_a, os.R_OK)] += 1
    return outcomes


def run_case() -> None:
    with start_cluster(mounts=2, size="64M") as cluster:
        a, b = cluster.get_mount_paths()
        (b / "shot").mkdir()
        (b / "frame").touch()
        agent = FileAgent(cluster)
        agent.run_call("setgroups", [])
        agent.run_call("setgid", UNPRIVILEGED_ID)
        agent.run_call("setuid", UNPRIVILEGED_ID)
        outcomes = {(name, bits): count_outcomes(agent, a / name, b / name, bits)
                    for name in ["shot", "frame"] for bits in [0, 5]}
        read_outcome = try_call(os.getxattr, a / "frame", ACCESS_ACL_NAME)
    print(outcomes, read_outcome)
    assert_correct(all(set(counts) == {bits != 0} for (_, bits), counts in outcomes.items()))
    assert_correct((read_outcome == "ok") == IS_CONTROL)


if __name__ == "__main__":
    run_and_exit(run_case)
