"""What `--tables` adds: a study that stores tables and extracts on the kept snapshots, reads them and fits models, and the judging of that."""

import csv
import io
import math
import shutil
from typing import Any

import corrections
import files
import models

Event = dict[str, Any]
ALL_ROWS = "SELECT " + " + ".join(f"(SELECT COUNT(*) FROM {name})" for name in files.PLAIN)
# With 4,000 encounters, some of these fit their room and some do not.
DEFINITIONS = [
    "SELECT patient_id, hospital_id, length_of_stay AS y, provider_id AS x FROM encounters WHERE dx_group <= {}",
    "SELECT patient_id, hospital_id, length_of_stay AS y, provider_id AS x FROM encounters WHERE dx_group > {} + 4",
    "SELECT patient_id, MIN(hospital_id % 2) AS hospital_id, MAX(length_of_stay) AS y, MIN(provider_id) AS x FROM encounters WHERE dx_group <= {} GROUP BY 1",
]
# Under an extract of these patients, the definition is a view.
COHORT = "SELECT patient_id FROM medications WHERE patient_id % 8 < {}"
READINGS = ["SELECT hospital_id, COUNT(*), SUM(y), COUNT(x) FROM saved GROUP BY 1 ORDER BY 1", "SELECT COUNT(DISTINCT patient_id), SUM(x) FROM saved"]
MOMENTS = "SELECT regr_count(y, x), regr_intercept(y, x), regr_slope(y, x), regr_avgx(y, x), regr_sxx(y, x), regr_sxy(y, x), regr_syy(y, x) FROM saved"


def study(recorder: Any) -> None:
    """Has one table at a time, in a profile of its own, until that is dropped or its snapshot is released."""
    dice, made = recorder.dice("tables"), 0

    def call(kind: str, words: list[str], writes: str | None = None, kill_after_s: float | None = None, **about: Any) -> Any:
        return recorder.call(kind, recorder.asker, words, {**table, **about}, writes, kill_after_s, profile=profile)

    def read(**about: Any) -> Any:
        sql = dice.choice(READINGS)
        text = "SET extract = 'part'; " * is_extract + sql.replace("saved", "saved call_@TAG")
        return call("query", ["query", "--format", "csv", text], "--stats", name="table", sql=table["prefix"] + sql, **about)

    while not recorder.over.wait(dice.uniform(0.5, 2)):
        with recorder.tabling:
            if not recorder.holds:
                continue
            made += 1
            profile = shutil.copy(recorder.profile(recorder.asker, False), recorder.net / f"profiles/table-{made}.toml")
            number, room, definition = dice.choice(recorder.holds), dice.choice([1024, 2048, 4096]), dice.choice(DEFINITIONS).format(dice.randrange(1, 4))
            table: Event = {"pinned": number, "room": room, "prefix": f"WITH saved AS ({definition}) /* in {room} rows */ "}
            create = f"SET snapshot = {number}; CREATE TABLE saved WITH (max_rows = {room}) AS {definition}"
            if is_extract := dice.random() < 0.4:
                cohort = COHORT.format(dice.randrange(1, 7))
                table |= of_extract(cohort, definition, room)
                create = f"SET snapshot = {number}; CREATE EXTRACT part WITH (max_rows = {room}) AS {cohort}; CREATE VIEW saved AS {definition}"
            fit = ["fit", "--table", "saved", "--format", "csv", *["--extract", "part"] * is_extract, "--model"]
            if call("table", ["query", create])["code"] != 0:
                continue
        while not recorder.over.wait(dice.uniform(0.2, 2)):
            # A model takes too long for a release to wait for it.
            if dice.random() < 0.12:
                call("fit", [*fit, "linear", "y ~ x"])
            elif dice.random() < 0.08:
                model = dice.choice(sorted(models.FORMULAS))
                call("fit", [*fit, model, models.FORMULAS[model][0]], model=model)
            with recorder.tabling:
                if number not in recorder.holds:
                    read(is_released=True)
                    break
                end = read()
                if dice.random() < (0.5 if is_overflow(end) else 0.15):
                    # Half are left behind, for a withdrawal to find.
                    if dice.random() < 0.5:
                        call("drop", ["query", "DROP EXTRACT part" if is_extract else "DROP TABLE saved"])
                    break


def restricted_to(cohort: str) -> str:
    """The list for a WITH, after which each table has only these patients' rows."""
    return f"members AS ({cohort})" + "".join(f", {name} AS (SELECT * FROM {name} WHERE patient_id IN (TABLE members))" for name in files.PLAIN)


def of_extract(cohort: str, definition: str, room: int) -> Event:
    """What PostgreSQL is given before a query under an extract, and the query of the rows that take up its room."""
    return {"prefix": f"WITH {restricted_to(cohort)}, saved AS ({definition}) /* in {room} rows */ ", "rows": ALL_ROWS}


def is_overflow(call: Event) -> bool:
    return "room" in call and call.get("code") == 2 and f"has more than {call['room']} rows" in corrections.said(call)


def least_squares(moments: list[float]) -> dict[str, tuple[float, float]]:
    n, intercept, slope, mean, sxx, sxy, syy = moments
    variance = (syy - sxy * slope) / (n - 2)
    return {"(Intercept)": (intercept, math.sqrt(variance * (1 / n + mean**2 / sxx))), "x": (slope, math.sqrt(variance / sxx))}


def is_right_model(out: str, n: int, expected: dict[str, tuple[float, float]]) -> bool:
    """Within a thousandth of a standard error."""
    got = {row["term"]: row for row in csv.DictReader(io.StringIO(out))}
    return got.keys() == expected.keys() and all(
        int(got[term]["n"]) == n and max(abs(float(got[term]["estimate"]) - estimate), abs(float(got[term]["std_error"]) - error)) < error / 1000
        for term, (estimate, error) in expected.items())


def check(judge: Any) -> None:
    calls = [it for it in judge.of("table", "fit", "query") if "room" in it and it.get("code") in (0, 2)]
    for call in sorted(calls, key=lambda it: it["pinned"]):
        number, batches = call["pinned"], judge.batches_in(call["pinned"])
        contents = [judge.contents[batch] for batch in batches if batch in judge.contents]
        if call["kind"] != "query":
            # A query is judged as any other on a kept snapshot.
            is_released = any(it["pinned"] == number and it["began"] < call["ended"] for it in judge.of("release"))
            has_reason = call["kind"] == "fit" and (is_overflow(call) or is_released) or judge.may_be_erased(number, call)
            judge.require(170, call["code"] == 0 or has_reason, call, call["err"])
            is_erased = any(judge.acknowledged.get(("withdraw", batch), math.inf) < call["began"] for batch in batches)
            judge.require(172, call["code"] == 2 or not is_erased, call, f"the erased snapshot {number} was read")
        if call["kind"] != "table" and (call["code"] == 0 or is_overflow(call)):
            [(rows,)] = judge.plaintext.answer(call["prefix"] + call.get("rows", "SELECT COUNT(*) FROM saved"), contents)
            judge.require(171, (rows > call["room"]) == is_overflow(call), call, f"exit {call['code']}, with {rows} rows in a room of {call['room']}")
        if "model" in call and call["code"] == 0:
            used = tuple(judge.plaintext.answer(call["prefix"] + models.ROWS, contents))
            expected = models.by_r(call["model"], used)
            judge.require(173, is_right_model(call["out"], len(used), expected), call, f"got {call['out']!r} for {expected}")
        elif call["kind"] == "fit" and call["code"] == 0:
            [moments] = judge.plaintext.answer(call["prefix"] + MOMENTS, contents)
            judge.require(173, is_right_model(call["out"], moments[0], least_squares(moments)), call, f"got {call['out']!r} for {moments}")
    for disks in judge.of("disks") if calls else []:
        gone = {batch for batch, fate in judge.fates.items() if fate["withdrawn"] != math.inf}
        newest_list = max((it["side"]["receipt"]["fate"]["added"]["number"] for it in judge.done("upload") if it.get("patients")), default=0)
        left = [number for number in disks["tables"] if gone & judge.batches_in(number) or number < newest_list]
        judge.require(172, not left, disks, f"tables of the erased snapshots {left} are still on a disk")
