"""What `--refreshes` adds: hospitals that send a full export in the place of all their batches, and the judging of that.

The rule is taken from docs/hospitals.md. The judge works out by itself which batches a refresh has superseded.
"""

import math
import random
from typing import Any

import corrections

Batch = tuple[int, str]
Event = dict[str, Any]
# It ends the name of a refresh's own opt-out list.
OWN_LIST = ".opt-outs"
OVERTAKEN = "went in after the refresh began"
# A change of schema has added a table that the export was written without.
LACKS_A_TABLE = "names every table"


def refresh(recorder: Any, dice: random.Random, hospital: int, name: str) -> bool:
    """Sends an export as large as the hospital's history, and says whether it is in."""
    content = recorder.batch(hospital, name, recorder.history_of(hospital), recorder.version)
    named = [f"{path.stem}={path}" for path in sorted((recorder.work / "files" / content).iterdir())]
    has_list = recorder.options.combined and dice.random() < 0.4
    nobody = recorder.work / f"nobody-{content}.csv"
    nobody.write_text("patient_id\n")
    opt_outs = corrections.write_opt_outs(recorder, dice, content + OWN_LIST, []) if has_list else nobody
    arguments = ["upload", "--batch", name, "--refresh", "--opt-outs", opt_outs, "--work-dir", recorder.work / "spool", *named]
    facts = {"hospital": hospital, "batch": name, "content": content, "bad": False, "repeats": None, "is_meant": False, "refreshes": True,
             "has_list": has_list}

    def call(kill_after_s: float | None = None) -> Any:
        return recorder.call("upload", f"hospital-{hospital}", arguments, facts, "--receipt", kill_after_s)
    was_killed = dice.random() < 0.3
    if was_killed:
        call(dice.uniform(0.05, 1.5))
    # A killed try may go in though its repeat lacks a table.
    return bool(recorder.until_decided(call)["code"] == 0) or was_killed


def with_own_lists(events: list[Event]) -> list[Event]:
    """A refresh's opt-out list is a batch of its own. It is judged as if a second call had sent it."""
    def of_list(call: Event) -> Event:
        return {**call, **{key: call[key] + OWN_LIST for key in ("id", "batch", "content")}, "refreshes": False, "has_list": False, "patients": True}
    return [it for event in events for it in ([event, of_list(event)] if event.get("has_list") else [event])]


def calls(judge: Any) -> list[Event]:
    return [it for it in judge.of("upload") if it.get("refreshes")]


def superseded(judge: Any, added: dict[Batch, int]) -> dict[Batch, int]:
    """Of the batches that were added in these snapshots: the number of the first refresh after each that is no list of patients."""
    lists = {(it["hospital"], it["batch"]) for it in judge.of("upload") if it.get("patients")}
    made = {(it["hospital"], added[batch]) for it in calls(judge) if (batch := (it["hospital"], it["batch"])) in added}
    later = {batch: [number for hospital, number in made if hospital == batch[0] and number > own] for batch, own in added.items()}
    return {batch: min(numbers) for batch, numbers in later.items() if numbers and batch not in lists}


def may_be_superseded(judge: Any, moment: float) -> set[Batch]:
    """The batches whose refresh had begun by then."""
    begun = {(it["hospital"], judge.fates.get((it["hospital"], it["batch"]), {}).get("added")) for it in calls(judge) if it["began"] < moment}
    return {batch for batch, number in judge.superseded.items() if (batch[0], number) in begun}


def check(judge: Any) -> None:
    for call in (it for it in calls(judge) if it.get("code") == 2):
        said = corrections.said(call)
        own = [key for key in judge.tried if key[1][0] == call["hospital"] and key[1][1] != call["batch"] and key[1] in judge.fates]
        was_open = any(judge.tried[key] < call["ended"] and judge.acknowledged.get(key, math.inf) > call["began"] for key in own)
        is_overtaken = OVERTAKEN in said and was_open and (call["hospital"], call["batch"]) not in judge.fates
        lacks_labs = LACKS_A_TABLE in said and not (judge.plaintext.folder / call["content"] / "labs.csv").exists()
        judge.require(116, is_overtaken or lacks_labs, call, f"a sound refresh was refused: {said}")
    for call in (it for it in calls(judge) if it.get("has_list")):
        rows, patients = (judge.fates.get((call["hospital"], call["batch"] + end), {}).get("added") for end in ("", OWN_LIST))
        judge.require(116, rows == patients, call, f"its rows are in snapshot {rows}, and its opt-out list in {patients}")
