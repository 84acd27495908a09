"""Verifies the Promela models exhaustively, and shows that each of their defences is needed."""

import re
import subprocess
from pathlib import Path

import pytest

MODEL_DIRECTORY = Path(__file__).resolve().parent
MODELS = ("block_cache", "fence", "recovery", "shared_table")
MAJORITY_ROLLBACK = ("MAX_RESTART_COUNT=2", "MAJORITY_ROLLBACK")
MEMBERSHIP_CHANGES = ("WITNESSES", "ADDITION", "REMOVAL")
# The search for their counterexamples takes minutes.
DEEP_DEFENCES = ("FLAG_BEFORE_COMMIT",)


def get_defences(model: str) -> list[str]:
    text = (MODEL_DIRECTORY / f"{model}.pml").read_text()
    return sorted(set(re.findall(r"is_removed\(([A-Z_]+)\)", text)))


def has_counterexample(model: str, build_directory: Path, *definitions: str,
                       removed_defence: str = "NO_DEFENCE") -> bool:
    """Returns whether an assertion can fail. Otherwise asserts that the search was complete."""
    options = [f"-D{name}" for name in (f"REMOVED_DEFENCE={removed_defence}", *definitions)]
    subprocess.run(["spin", "-a", *options, MODEL_DIRECTORY / f"{model}.pml"],
                   cwd=build_directory, check=True)
    subprocess.run(["gcc", "-w", "-DSAFETY", "-o", "pan", "pan.c"], cwd=build_directory, check=True)
    output = subprocess.run(["./pan", "-n"], cwd=build_directory, check=True, text=True,
                            stdout=subprocess.PIPE).stdout
    print(output)
    if re.search(r"^pan:1: assertion violated (?!- invalid)", output, re.MULTILINE):
        return True
    assert "errors: 0" in output
    assert not re.search(r"Search not completed|depth too small", output)
    return False


@pytest.mark.parametrize("model", MODELS)
def test_model_is_safe(model: str, tmp_path: Path) -> None:
    assert not has_counterexample(model, tmp_path)


@pytest.mark.parametrize("model", MODELS)
def test_model_reaches_its_end_state(model: str, tmp_path: Path) -> None:
    assert has_counterexample(model, tmp_path, "REACHABILITY")


@pytest.mark.parametrize("model, defence", [
    pytest.param(model, defence, marks=[pytest.mark.long] if defence in DEEP_DEFENCES else [])
    for model in MODELS for defence in get_defences(model)])
def test_defence_is_necessary(model: str, defence: str, tmp_path: Path) -> None:
    definitions = MAJORITY_ROLLBACK if defence.startswith("FLAG_") else ()
    assert has_counterexample(model, tmp_path, *definitions, removed_defence=defence)


@pytest.mark.parametrize("change", MEMBERSHIP_CHANGES)
def test_membership_change_is_safe(change: str, tmp_path: Path) -> None:
    assert not has_counterexample("recovery", tmp_path, f"CHANGE={change}")


@pytest.mark.long
@pytest.mark.parametrize("faults", [(), MAJORITY_ROLLBACK], ids=["minority", "majority"])
def test_elections_during_witness_change_are_safe(faults: tuple[str, ...], tmp_path: Path) -> None:
    assert not has_counterexample("recovery", tmp_path, "CHANGE=WITNESSES", "INHERITED_CHANGE",
                                  *faults)


@pytest.mark.long
@pytest.mark.parametrize("change", ["FLAG", *MEMBERSHIP_CHANGES])
def test_recovery_survives_majority_rollback(change: str, tmp_path: Path) -> None:
    assert not has_counterexample("recovery", tmp_path, f"CHANGE={change}", *MAJORITY_ROLLBACK)
