"""What `--combined` adds besides extracts: caps, a token key and uploads that wait. It also looks for signs of structures and splices.

The rules are taken from docs/schema.md, docs/hospitals.md and docs/guarantees.md.
"""

import random
import re
import subprocess
import time
from typing import Any

import corrections
import files

Event = dict[str, Any]
KINDS = ("other key",)
# Of the encounters. With `--orders` the first hospital's history bounds its patients, so that they get a timeline of their own.
SHARES = (0.88, 0.04, 0.04, 0.04)
# In percent, for even and odd versions of the schema. A sixth of the encounters are stays, so the first cap binds in every history.
CAPS_ON_STAYS = (16, 20)
LEAST_CAPPED_ROWS = 1024
# For each structure: a query that should read it, and a pattern for a plan that does.
STRUCTURES = {
    "a stored order and its move": (files.ORDERED["distinct visits"][0], r"\A(?!.*by sorting)"),
    "a stored set of a capped setting": (corrections.CUT["stored stays"][0], r"stored set of patients, encounters \(IP\)"),
    "a projection": (files.SEXES, "in the projection"),
    "the timeline of keys": ("SELECT patient_id, SUM(length_of_stay) FROM encounters GROUP BY 1 ORDER BY 2 DESC NULLS LAST, 1 LIMIT 5", "timeline of keys"),
}
# These faults only keep nodes away.
ABSENCES = re.compile("(kill|pause|nobody reaches) (?!etcd|the S3)|drain|power cut, with")


def make_keys(recorder: Any) -> None:
    for name in ("token", "other"):
        subprocess.run([recorder.options.trefoil, "token", "--key", recorder.work / f"{name}.key", "--new-key"], check=True, capture_output=True)


def declarations(recorder: Any, version: int) -> str:
    value = subprocess.check_output([recorder.options.trefoil, "token", "--key", recorder.work / "token.key", "--check-value"], text=True).strip()
    return (f"COMMENT ON SCHEMA public IS 'token key check value {value}';\n"
            f"COMMENT ON TABLE encounters IS 'trefoil: cap enc_type (ED 24%, IP {CAPS_ON_STAYS[version % 2]}%)';\n")


def send_stays(recorder: Any, dice: random.Random, hospital: int, name: str) -> list[corrections.Held]:
    """A night of which half are stays, so that the cap binds. It is first tried without the network's token key."""
    content = recorder.batch(hospital, name, dice.randrange(LEAST_CAPPED_ROWS, 1100), recorder.version)
    rows = corrections.rows_in(path := recorder.work / "files" / content / "encounters.csv")
    rows[::3] = [row | {"enc_type": "IP"} for row in rows[::3]]
    corrections.write_rows(path, list(rows[0]), rows)
    key = dice.choice([[], *([option, recorder.work / "other.key"] for option in ("--token-key", "--tokens-made-with"))])
    recorder.call("other key", f"hospital-{hospital}", ["upload", "--batch", name, "--work-dir", recorder.work / "spool", *key, f"encounters={path}"])
    return [(name, content)] * (recorder.until_decided(lambda: recorder.upload(hospital, name, content))["code"] == 0)


def ask(recorder: Any) -> None:
    """Has a query explained, and then asks it."""
    dice = recorder.dice("structures")
    while not recorder.over.wait(dice.uniform(0, 8)):
        structure = dice.choice(sorted(STRUCTURES))
        plan = recorder.call("explain", recorder.asker, ["explain", STRUCTURES[structure][0]])
        recorder.query("structure", STRUCTURES[structure][0], structure=structure, plan=plan["out"])


def note_merges(recorder: Any) -> None:
    """What the proposer's logs say that a party has sent for each snapshot, in all background jobs since the one before."""
    logs = (recorder.net / "party-0/logs").glob("coordinator-*")
    jobs, sent, total = set(), {}, 0
    for line in sorted(line for log in logs for line in log.read_text(errors="replace").splitlines()):
        if opened := re.search(r"opened job=(\w+) class=Background", line):
            jobs.add(opened[1])
        elif (finished := re.search(r"finished job=(\w+) .*bytes_sent: (\d+)", line)) and finished[1] in jobs:
            total += int(finished[2])
        elif made := re.search(r"made a snapshot snapshot=(\d+)", line):
            sent[made[1]], total = total, 0
    recorder.write(kind="merges", began=time.time(), sent=sent)


def spliced(judge: Any) -> set[int]:
    """The snapshots that have added rows for under half the traffic of the last `remerge`.

    Any merge that builds the structures anew sends more than that. A shorter timeline has none, and is never spliced.
    """
    remerges = [re.findall(r"Snapshot (\d+)", it["out"])[0] for it in judge.done("remerge")]
    if not remerges or not judge.of("run")[0]["orders"]:
        return set()
    nights = {it["side"]["receipt"]["fate"]["added"]["number"] for it in judge.done("upload") if it["batch"] != "history" and not it.get("patients")}
    return {int(number) for merges in judge.of("merges") for number, sent in merges["sent"].items()
            if int(number) in nights and 1 / 5 < sent / merges["sent"].get(remerges[-1], 1) < 1 / 2}


def is_patient(judge: Any, call: Event) -> bool:
    """Whether the call waits for a party that is away, by default."""
    return bool(judge.of("run")[0].get("combined")) and call["kind"] in ("upload", "withdraw")


def check(judge: Any) -> None:
    for call in judge.of("upload", "withdraw"):
        faults = judge.near(judge.faults, call)
        if is_patient(judge, call) and call.get("code") in (0, 3) and any(it.get("outage") for it in faults) and all(ABSENCES.match(it["text"]) for it in faults):
            judge.require(117, call["code"] == 0, call, f"after '{faults[-1]['text']}': {call['err']}")
    for call in (it for it in judge.of("other key") if it.get("code") != 3):
        judge.require(119, call.get("code") == 2 and "token key" in corrections.said(call), call, f"exit {call.get('code')}: {call.get('err')}")
    for call in judge.done("upload") if judge.of("run")[0].get("combined") else []:
        path = judge.plaintext.folder / call["content"] / "encounters.csv"
        kinds = re.findall(",([A-Z]{2}),", path.read_text()) if path.exists() else []
        if len(kinds) >= LEAST_CAPPED_ROWS:
            receipt = call["side"]["receipt"]
            padded, cap = receipt["table_rows"][1], CAPS_ON_STAYS[(receipt["schema"]["version"] - 1) % 2]
            judge.require(118, 100 * kinds.count("IP") <= cap * padded, call, f"{kinds.count('IP')} stays in {padded} padded rows, under a cap of {cap}%")
            judge.signs["uploads that a cap has padded to twice their rows"] += padded > 2 * len(kinds)
    nights = spliced(judge)
    judge.signs["spliced nights"] = len(nights)
    judge.signs["spliced nights with updates and deletions"] = len(
        nights & {it["side"]["receipt"]["fate"]["added"]["number"] for it in judge.done("upload") if it.get("corrects")})
    for call in (it for it in judge.answers if "plan" in it):
        snapshot, explained = call["side"]["snapshot"], re.search(r"(?s)Snapshot (\d+) has.*Each party sends (?:up to )?(\d+) bytes, \S+ a row(?:: (\d+), (\d+) and (\d+))?", call["plan"])
        judge.require(19, explained or not call["plan"], call, "the plan names no snapshot, or no bytes")
        if explained and int(explained[1]) == snapshot:
            planned = [int(own or explained[2]) for own in explained.groups()[2:]]
            judge.require(19, call["side"]["bytes_sent"] == planned, call, f"it sent {call['side']['bytes_sent']}, for {planned} by `explain`")
            is_read = bool(re.search(STRUCTURES[call["structure"]][1], call["plan"], re.DOTALL))
            judge.signs[f"answers from {call['structure']}"] += is_read
            judge.signs[f"answers from {call['structure']}, just after a splice"] += is_read and snapshot in nights
