"""What `--refreshes` adds: hospitals that send a full export in the place of all their batches, and the judging of that.

The rule is taken from docs/hospitals.md. The judge works out by itself which batches a refresh has superseded.
"""

import math
import random
from typing import Any

import files

Batch = tuple[int, str]
OVERTAKEN = "went in after the refresh began"
# A change of schema has added a table that the export was written without.
LACKS_A_TABLE = "names every table"


def refresh(recorder: Any, dice: random.Random, hospital: int, name: str) -> bool:
    """Sends an export as large as the hospital's history, and says whether it is in."""
    content = recorder.batch(hospital, name, recorder.options.encounters // files.HOSPITALS, recorder.version)
    named = [f"{path.stem}={path}" for path in sorted((recorder.work / "files" / content).iterdir())]
    arguments = ["upload", "--batch", name, "--refresh", "--opt-outs", "/dev/null", "--work-dir", recorder.work / "spool", *named]
    facts = {"hospital": hospital, "batch": name, "content": content, "bad": False, "repeats": None, "is_meant": False, "refreshes": True}

    def call(kill_after_s: float | None = None) -> Any:
        return recorder.call("upload", f"hospital-{hospital}", arguments, facts, "--receipt", kill_after_s)
    was_killed = dice.random() < 0.3
    if was_killed:
        call(dice.uniform(0.05, 1.5))
    # A killed try may go in though its repeat lacks a table.
    return bool(recorder.until_decided(call)["code"] == 0) or was_killed


def calls(judge: Any) -> list[dict[str, Any]]:
    return [it for it in judge.of("upload") if it.get("refreshes")]


def superseded(judge: Any) -> dict[Batch, int]:
    """The number of the first refresh after each batch that is no list of patients."""
    lists = {(it["hospital"], it["batch"]) for it in judge.of("upload") if it.get("patients")}
    made = {(it["hospital"], judge.fates[batch]["added"]) for it in calls(judge) if (batch := (it["hospital"], it["batch"])) in judge.fates}
    later = {batch: [number for hospital, number in made if hospital == batch[0] and number > fate["added"]] for batch, fate in judge.fates.items()}
    return {batch: min(numbers) for batch, numbers in later.items() if numbers and batch not in lists}


def may_be_superseded(judge: Any, moment: float) -> set[Batch]:
    """The batches whose refresh had begun by then."""
    begun = {(it["hospital"], judge.fates.get((it["hospital"], it["batch"]), {}).get("added")) for it in calls(judge) if it["began"] < moment}
    return {batch for batch, number in judge.superseded.items() if (batch[0], number) in begun}


def check(judge: Any) -> None:
    for call in (it for it in calls(judge) if it.get("code") == 2):
        said = " ".join(call["err"].replace("│", "").split())
        own = [key for key in judge.tried if key[1][0] == call["hospital"] and key[1][1] != call["batch"] and key[1] in judge.fates]
        was_open = any(judge.tried[key] < call["ended"] and judge.acknowledged.get(key, math.inf) > call["began"] for key in own)
        is_overtaken = OVERTAKEN in said and was_open and (call["hospital"], call["batch"]) not in judge.fates
        lacks_labs = LACKS_A_TABLE in said and not (judge.plaintext.folder / call["content"] / "labs.csv").exists()
        judge.require(116, is_overtaken or lacks_labs, call, f"a sound refresh was refused: {said}")
