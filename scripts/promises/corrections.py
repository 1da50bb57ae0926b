"""What `--corrections` adds: hospitals that update, delete, replace and withdraw patients, and the judging of that.

The rule is taken from docs/hospitals.md. A content's folder has its lists in the folder of the same name under `lists`.
"""

import csv
import random
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

Event = dict[str, Any]
Batch = tuple[int, str]
# The name of a batch that is in, and its content.
Held = tuple[str, str]
# The columns by which each table is corrected.
KEYS = {"patients": ["patient_id"], "encounters": ["encounter_id"], "medications": ["patient_id", "start_date", "drug_id"]}
WITHDRAWN = "withdrawn"
PARTITIONS = "COMMENT ON COLUMN encounters.enc_type IS 'trefoil: partition';\n"
DECLARATIONS = "".join(f"COMMENT ON TABLE {table} IS 'trefoil: key ({', '.join(key)})';\n" for table, key in KEYS.items()) + """
COMMENT ON COLUMN encounters.admit_date IS 'trefoil: partition';
COMMENT ON INDEX encounters_by_patient IS 'trefoil: store patients, encounters WHERE enc_type = ''IP''';
"""
# They run on sets, whose room follows from the counts that batches have declared.
CUT = {
    "stays": ("SET row_sets = 'working';\nSELECT hospital_id, COUNT(*), SUM(dx_group) FROM encounters WHERE enc_type = 'IP' GROUP BY 1 ORDER BY 1", 0),
    "late stays": (("SET row_sets = 'working';\nSELECT p.sex, COUNT(DISTINCT p.patient_id) FROM patients p JOIN encounters e USING (patient_id) "
                   "WHERE e.enc_type IN ('ED', 'IP') AND e.admit_date >= DATE '2022-01-01' GROUP BY 1 ORDER BY 1"), 0),
    "stored stays": ("SELECT COUNT(*), SUM(dx_group) FROM encounters WHERE enc_type = 'IP'", 0),
}
BEING_REVISED = "A query on it has it made again"
# With `--combined`, extracts follow the patients up to this serial number, and every opt-out list has some of them.
LAST_FOLLOWED = 299


def said(call: Event) -> str:
    """What a call has printed to its standard error, without the frame."""
    return " ".join((call.get("err") or "").replace("│", "").split())


def rows_in(path: Path) -> list[dict[str, str]]:
    return list(csv.DictReader(path.read_text().splitlines()))


def write_rows(path: Path, columns: list[str], rows: list[dict[str, str]]) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    with open(path, "w", newline="") as file:
        csv.writer(file).writerows([columns, *([row[column] for column in columns] for row in rows)])


def write_opt_outs(recorder: Any, dice: random.Random, content: str, patients: list[dict[str, str]]) -> Path:
    followed = [{"patient_id": str(dice.randint(0, LAST_FOLLOWED))} for _ in range(8 * recorder.options.combined)]
    (recorder.work / "files" / content).mkdir()
    path: Path = recorder.work / "lists" / content / f"{WITHDRAWN}.csv"
    write_rows(path, ["patient_id"], patients + followed)
    return path


def correct(recorder: Any, dice: random.Random, hospital: int, name: str, held: list[Held]) -> None:
    """One correction, under this name. Its keys come from any hospital's history too, and must reach only its own rows."""
    files, draw = recorder.work / "files", dice.random()

    def known(table: str, count: int) -> list[dict[str, str]]:
        contents = [f"hospital-{hospital}-history", f"hospital-{dice.randrange(1, 5)}-history", *(content for _, content in held[-3:])]
        return [row for content in contents if (rows := rows_in(files / content / f"{table}.csv")) for row in dice.choices(rows, k=count)]

    def send(name: str, content: str, arguments: list[str], **about: Any) -> Any:
        def call(kill_after_s: float | None = None) -> Any:
            facts = {"hospital": hospital, "batch": name, "content": content, "bad": False, "repeats": None, "is_meant": False, **about}
            return recorder.call("upload", f"hospital-{hospital}", [*arguments, "--work-dir", recorder.work / "spool"], facts, "--receipt", kill_after_s)
        if dice.random() < 0.2:
            call(dice.uniform(0.05, 1.5))
        return recorder.until_decided(call)

    def tables(content: str, updated: list[str]) -> list[str]:
        return [f"{'--update=' * (path.stem in updated)}{path.stem}={path}" for path in sorted((files / content).iterdir())]

    def replace(name: str, old: str) -> Any:
        content = recorder.batch(hospital, name, dice.randrange(1, 50), recorder.version)
        return send(name, content, ["upload", "--batch", name, "--replaces", old, *tables(content, [])], replaces=old)

    if draw < (0.14 if recorder.options.combined else 0.08):
        content = f"hospital-{hospital}-{name}"
        path = write_opt_outs(recorder, dice, content, known("encounters", 2))
        waits = dice.random() < 0.6
        send(name, content, ["withdraw", "--allow-unmatched", "--name", name, "--patients", str(path), *["--wait"] * waits], patients=True, waits=waits)
    elif draw < 0.3 and held:
        old, _ = held.pop(-1 if dice.random() < 0.7 else dice.randrange(len(held)))
        with ThreadPoolExecutor() as pool:
            ends = list(pool.map(replace, [name, f"night-{int(name[6:]) + 5000}"][:1 + (dice.random() < 0.4)], [old, old]))
        held += [(end["batch"], end["content"]) for end in ends if end["code"] == 0]
    else:
        content = recorder.batch(hospital, name, dice.randrange(8, 50), recorder.version)
        updated, deleted = dice.sample(sorted(KEYS), 2)
        path, lists = files / content / f"{updated}.csv", recorder.work / "lists" / content
        rows = rows_in(path)
        for row, earlier in zip(rows, dice.sample(earlier_rows := known(updated, 3), len(earlier_rows)), strict=False):
            row |= {column: earlier[column] for column in KEYS[updated]}
        write_rows(path, list(rows[0]), rows)
        write_rows(lists / f"{updated}.csv", KEYS[updated], rows)
        write_rows(lists / f"{deleted}.csv", KEYS[deleted], known(deleted, 2))
        send(name, content, ["upload", "--batch", name, f"--delete={deleted}={lists / deleted}.csv", *tables(content, [updated])], corrects=True)


def revision_in(call: Event) -> int | None:
    """The number under which a refusal says that a kept snapshot lives on."""
    named = re.search(r"lives on without them as snapshot (\d+)", (call.get("err") or "").replace("│ ", ""))
    return int(named[1]) if named else None


def turns(judge: Any) -> dict[str, tuple[int, float]]:
    """By content: a list reaches its hospital's batches with a lower one. A replacement has that of the batch that it replaces."""
    # The first call says what a batch is: a replacement may later be repeated as a plain upload.
    calls = {(it["hospital"], it["batch"]): it for it in reversed(judge.of("upload"))}

    def turn(batch: Batch) -> tuple[int, float]:
        old = batch[0], calls[batch].get("replaces")
        return turn(old) if old in judge.fates else (judge.fates[batch]["added"], calls[batch]["began"])
    return {content: turn(batch) for batch, content in judge.contents.items() if batch in judge.fates and batch in calls}


def apply_lists(db: Any, folder: Path, ordered: list[str], tables: list[str]) -> None:
    """Takes out of PostgreSQL's tables what the lists of these contents name, which are in their turn."""
    for place, content in enumerate(ordered):
        for path in sorted((folder / content).glob("*.csv")):
            reached = ordered if path.stem == WITHDRAWN else ordered[:place]
            own = [it for it in reached if it.split("-")[1] == content.split("-")[1]]
            rows = rows_in(path)
            keys = ", ".join("(" + ", ".join(f"'{value}'" for value in row.values()) + ")" for row in rows)
            for table in tables if path.stem == WITHDRAWN else [path.stem]:
                db.execute(f"DELETE FROM {table} WHERE content = ANY('{{{','.join(own)}}}') AND ({', '.join(rows[0])}) IN ({keys})")


def lists_after(judge: Any, number: int) -> list[Event]:
    """The calls that sent patients whom the snapshot with this number may have."""
    return [it for it in judge.of("upload") if it.get("patients") and judge.fates.get((it["hospital"], it["batch"]), {"added": number + 1})["added"] > number]


def check(judge: Any) -> None:
    for call in (it for it in judge.of("upload") if it.get("replaces") and it.get("code") in (0, 2)):
        new, old = (judge.fates.get((call["hospital"], call[key])) for key in ("batch", "replaces"))
        rivals = {it["batch"] for it in judge.of("upload") if (it["hospital"], it.get("replaces")) == (call["hospital"], call["replaces"])}
        made = [name for name in rivals if (call["hospital"], name) in judge.fates]
        judge.require(110, len(made) == 1 and (new is None) == (call["code"] == 2), call, f"exit {call['code']}, and {made} have replaced the batch")
        judge.require(110, not new or old and new["added"] == old["withdrawn"], call, f"it has the fate {new}, and the old batch {old}")
    for call in (it for it in judge.done("query", "detach") if it["pinned"]):
        erased = [it for it in lists_after(judge, call["pinned"]) if it.get("code") == 0 and it["ended"] < call["began"]]
        if lists_after(judge, call["pinned"]) or call.get("revises"):
            judge.require(115, not erased, call, f"snapshot {call['pinned']} was read after patients had left it")
    for disks in judge.of("disks"):
        for call in (it for it in judge.done("upload") if it.get("waits")):
            added = call["side"]["receipt"]["fate"]["added"]["number"]
            judge.require(114, all(number >= added for number in disks["timelines"]), disks, f"a timeline from before snapshot {added} is left")
            own = [(hospital, name) for hospital, name in disks["as_sent"] if hospital == call["hospital"]]
            earlier = [batch[1] for batch in own if batch in judge.fates and judge.fates[batch]["added"] < added]
            lists = {it["batch"] for it in judge.of("upload") if it["hospital"] == call["hospital"] and it.get("patients")}
            judge.require(114, set(earlier) <= lists, disks, f"{sorted(set(earlier) - lists)} of hospital {call['hospital']} are not rewritten")
        folders = [(hospital, name) for hospital, name, _ in disks["batches"] or []]
        if any(it.get("patients") for it in judge.done("upload")):
            judge.require(114, len(folders) == len(set(folders)), disks, "some batch has two sharings")
