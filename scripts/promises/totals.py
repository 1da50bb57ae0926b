"""Hospitals that ask for their own totals, and the judging of that."""

import json
from typing import Any


def ask(recorder: Any, hospitals: int) -> None:
    dice = recorder.dice("totals")
    while not recorder.rest(dice.uniform(0, 16)):
        hospital = dice.randrange(hospitals) + 1
        recorder.call("totals", f"hospital-{hospital}", ["totals", "--json"], {"hospital": hospital}, digest=lambda out: json.loads(out or "[]"))


def check(judge: Any) -> None:
    for call in judge.done("totals"):
        judge.require(177, {"patients", "encounters", "medications"} <= {it["table"] for it in call["out"]}, call, "a table is left out")
        for table in call["out"]:
            judge.require(4, table["snapshot"] >= judge.newest_before(call["began"]), call, f"the totals are of the old snapshot {table['snapshot']}")
            got = {"COUNT(*)": table["rows"]}
            for column in table["columns"]:
                name = column["column"]
                got[f"COUNT(*) - COUNT({name})"] = column["nulls"]
                if name.endswith(("_date", "taken")):
                    got |= {f"MIN({name})::text": column["first"], f"MAX({name})::text": column["last"]}
            contents = [judge.contents[batch] for batch in judge.batches_in(table["snapshot"]) if batch in judge.contents]
            [expected] = judge.plaintext.answer(f"SELECT {', '.join(got)} FROM {table['table']} WHERE hospital_id = {call['hospital']}", contents)
            judge.require(177, tuple(got.values()) == expected, call, f"{table['table']}: got {got}, expected {expected}")
