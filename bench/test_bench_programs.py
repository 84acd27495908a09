import os
import shutil

import pytest

from compare_programs import measure_program
from programs import Program, WrongResultError, create_inputs, list_programs, run_program


@pytest.fixture
def programs(tmp_path):
    return {program.name: program
            for program in list_programs(create_inputs(tmp_path / "inputs", module_count=7))}


def test_each_check_accepts_its_program_and_rejects_a_program_without_effect(programs, tmp_path):
    mounts = [tmp_path] * 5
    for program in programs.values():
        without_effect = Program(program.name, 0, ["true"], program.check_result)
        assert measure_program(without_effect, mounts) in ("wrong", "failed"), program.name
        assert isinstance(measure_program(program, mounts), float), program.name


@pytest.mark.parametrize("name, damage", [
    ("rsync of ACLs", lambda root: os.removexattr(root / "acls/file", "system.posix_acl_access")),
    ("rsync -aAXH", lambda root: os.removexattr(root / "copy/package0/module0.bin", "user.shot")),
    ("rsync -aAXH", lambda root: os.truncate(root / "copy/main.cc", 1)),
    ("rsync -aAXH", lambda root: os.replace(shutil.copy2(root / "copy/hard_link.bin", root / "new"),
                                            root / "copy/hard_link.bin")),
], ids=["acl", "attribute", "data", "hard_link"])
def test_rsync_check_detects_damage(programs, tmp_path, name, damage):
    run_program(tmp_path, *programs[name].command)
    damage(tmp_path)
    with pytest.raises(WrongResultError):
        programs[name].check_result(tmp_path, "")
