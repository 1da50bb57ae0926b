"""A researcher of `--combined` who keeps an extract while its patients withdraw, and the judging of that.

The rule is taken from docs/studies.md. The extract's snapshot is not released while it is in use.
"""

import math
import shutil
from typing import Any

import corrections
import files
import tables

Event = dict[str, Any]
KINDS = ("extract", "on extract", "repair")
ROOM = 8192
COHORT = f"SELECT patient_id FROM encounters WHERE patient_id BETWEEN 0 AND {corrections.LAST_FOLLOWED} AND dx_group <= {{}}"
READINGS = [files.CENSUS, files.CENSUS, files.SCANS["never"][0], files.TIMELINES["pairs"][0], corrections.CUT["stored stays"][0]]
GONE = "still cannot be read"


def follow(recorder: Any) -> None:
    """Has one extract at a time, and repairs it after each withdrawal, until it has lost a batch or has been read 30 times."""
    dice, made = recorder.dice("extracts"), 0

    def call(kind: str, words: list[Any], writes: str | None = None, **about: Any) -> Any:
        return recorder.call(kind, recorder.asker, words, {**extract, **about}, writes, profile=profile)

    while not recorder.over.wait(dice.uniform(0.5, 2)):
        with recorder.tabling:
            if not recorder.holds:
                continue
            number = recorder.followed = recorder.holds[-1]
        made += 1
        profile = shutil.copy(recorder.profile(recorder.asker, False), recorder.net / f"profiles/extract-{made}.toml")
        cohort = COHORT.format(dice.randrange(1, 9))
        extract: Event = {"pinned": number, "cohort": cohort, "repaired_at": 0}
        create = f"SET snapshot = {number}; CREATE EXTRACT part WITH (max_rows = {ROOM}) AS {cohort}"
        for _ in range(30 * (call("extract", ["query", create])["code"] == 0)):
            sql = dice.choice(READINGS)
            if call("on extract", ["query", "--format", "csv", f"SET extract = 'part'; {sql}"], "--stats", sql=sql)["code"] == 2:
                repair = recorder.until_decided(lambda: call("repair", ["query", "REPAIR TABLES"]))
                if repair["code"] != 0 or GONE in corrections.said(repair):
                    break
                extract["repaired_at"] = repair["began"]
            if recorder.over.wait(dice.uniform(0.5, 2)):
                break
        recorder.followed = None
        # Time for the keeper to release a snapshot that is erased.
        recorder.over.wait(5)


def answer(judge: Any, call: Event, batches: set[corrections.Batch]) -> Any:
    contents = [judge.contents[batch] for batch in batches if batch in judge.contents]
    return judge.plaintext.answer(f"WITH {tables.restricted_to(call['cohort'])} {call['sql']}", contents)


def is_rightly_too_large(judge: Any, call: Event, batches: set[corrections.Batch]) -> bool:
    return tables.is_overflow({**call, "room": ROOM}) and answer(judge, {**call, "sql": tables.ALL_ROWS}, batches)[0][0] > ROOM


def check(judge: Any) -> None:
    for call in sorted((it for it in judge.of(*KINDS) if it.get("code") in (0, 2)), key=lambda it: (it["pinned"], it["began"])):
        number, batches = call["pinned"], judge.batches_in(call["pinned"])
        lists = {(it["hospital"], it["batch"]) for it in corrections.lists_after(judge, number) if it["began"] < call["ended"]}
        due = {it for it in lists if judge.acknowledged.get(("upload", it), math.inf) < call["began"]}
        may_be_gone = any(judge.tried.get(("withdraw", it), math.inf) < call["ended"] for it in batches)
        is_gone = any(judge.acknowledged.get(("withdraw", it), math.inf) < call["began"] for it in batches)
        is_refused = call["code"] == 2 or GONE in corrections.said(call)
        judge.require(172, is_refused or not is_gone, call, f"the erased snapshot {number} was read")
        if call["kind"] == "extract":
            judge.require(170, not is_refused or may_be_gone or lists, call, call["err"])
            judge.require(172, is_refused or not due, call, f"an extract was made with the patients of {sorted(due)}")
        elif call["kind"] == "repair":
            judge.require(178, not is_refused or may_be_gone, call, f"no batch was withdrawn, but: {call['err']}")
        elif is_refused:
            repaired = {it for it in lists if judge.acknowledged.get(("upload", it), math.inf) < call["repaired_at"]}
            has_reason = may_be_gone or repaired != lists or is_rightly_too_large(judge, call, batches | repaired)
            judge.require(178 if call["repaired_at"] else 170, has_reason, call, f"nothing was withdrawn since, but: {call['err']}")
        else:
            snapshot = call["side"]["snapshot"]
            applied = {it for it in lists if it in judge.fates and judge.fates[it]["added"] <= snapshot}
            expected = answer(judge, call, batches | applied)
            judge.require(172, due <= applied, call, f"snapshot {snapshot} has the patients of {sorted(due - applied)}")
            judge.require(170, snapshot == number or applied, call, f"the extract has moved from snapshot {number} to {snapshot}")
            judge.require(178 if applied else 170, judge.has_rows(call, expected), call, f"got {call['out']!r}, expected {expected}")
            judge.signs["answers on an extract that a withdrawal has changed"] += expected != answer(judge, call, batches)
