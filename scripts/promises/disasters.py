"""What `--backups` does to several parties at once, and the judging of that.

Under load they come back from backups that lack nothing. Going back to older ones gives a snapshot's number a second meaning,
so that comes after all else, in calls of kinds of their own.
"""

import csv
import io
import json
import re
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import files
import upkeep
from upkeep import PARTIES

KINDS = ("reopen", "old backup", "late census", "late batches")
CLOSED_S = 12


def restore(network: Any, event: dict[str, Any], party: int, words: list[Any]) -> None:
    network.replace(event, party, "catalog", "empty")
    network.replace(event, party, "store", "empty", lambda: upkeep.operate(network.recorder, party, "restore", words), spares=False)


def reopen(network: Any, event: dict[str, Any], parties: list[int]) -> None:
    """One party after another. No query may be answered until the last has."""
    recorder, began = network.recorder, time.time()
    for party in parties:
        time.sleep(CLOSED_S / len(parties))
        recorder.call("late census", recorder.asker, ["query", files.CENSUS])
        event["closed"] = [began, time.time()]
        recorder.until_decided(lambda party=party: upkeep.operate(recorder, party, "reopen", ["--accept-loss", "--forgive-budgets"]))


def restore_several(network: Any, first: int) -> None:
    """Everybody is killed just after an acknowledgment. Two or three parties are backed up as they lie, lose all, and are restored."""
    recorder = network.recorder
    parties = [(first + step) % 3 for step in range(network.dice.choice([2, 3]))]
    if not network.await_whole():
        return
    time.sleep(upkeep.LINEAGES_S)
    with recorder.backing_up:
        network.await_acknowledgment()
        with network.fault(f"restored together at party {' and '.join(map(str, parties))}") as event:
            with network.down(network.nodes):
                began = time.time()
                has_backups = all(upkeep.back_up(recorder, party)["code"] == 0 for party in parties)
                for party in parties * has_backups:
                    restore(network, event, party, ["--from", upkeep.location(recorder, party)])
                event["outage"] = [began, time.time()]
            reopen(network, event, parties * has_backups)
            network.whole_since = time.time()
            event["is_back"] = network.await_whole()


def take_old_backups(network: Any) -> list[int]:
    """All three at once, under load. Returns their snapshots."""
    recorder = network.recorder

    def take(party: int) -> Any:
        words = ["backup", "--to", recorder.work / f"backups/old-{party}", "--config", recorder.net / f"party-{party}/config/coordinator-0.toml"]
        return recorder.until_decided(lambda: recorder.call("old backup", "operator", words))

    network.await_whole()
    with ThreadPoolExecutor() as pool:
        return [int(number) for end in pool.map(take, PARTIES) for number in re.findall(r"has snapshot (\d+)", end["out"])]


def go_back(network: Any, snapshots: list[int]) -> None:
    """All three lose all, and have only those backups."""
    recorder, middle = network.recorder, sorted(snapshots)[1]

    def fates(out: str) -> dict[str, Any]:
        return {it["receipt"]["name"]["name"]: it["receipt"]["fate"] for it in json.loads(out or "[]")}

    with network.fault("all three go back to their backups", back_to=middle) as event:
        with network.down(network.nodes):
            for party in PARTIES:
                restore(network, event, party, ["--from", recorder.work / f"backups/old-{party}", "--up-to", middle])
        reopen(network, event, list(PARTIES))
        # It reads every raw share, and takes along any change that was pending in a backup.
        recorder.until_decided(lambda: recorder.call("late remerge", "auditor", ["remerge"]))
        for hospital in range(1, files.HOSPITALS + 1):
            is_slow = hospital == files.HOSPITALS and recorder.has_slow_links
            recorder.until_decided(lambda hospital=hospital, is_slow=is_slow: recorder.call(
                "late batches", f"hospital-{hospital}", ["batches", "--json"], {"hospital": hospital}, digest=fates, is_slow=is_slow))
        recorder.until_decided(lambda: recorder.call("late census", recorder.asker, ["query", "--format", "csv", files.CENSUS]))


def check(judge: Any) -> None:
    for began, ended in (it["closed"] for it in judge.faults if "closed" in it):
        for call in judge.of("query", "detach", "fit", "late census"):
            if began < call["began"] and call.get("ended", ended) < ended:
                judge.require(175, call["code"] != 0, call, "it was answered before the last restored party was reopened")
    for call in judge.of("reopen", "old backup"):
        judge.require(175, call.get("code") != 2, call, f"{call['kind']} was refused: {call.get('err')}")
    for number in (it["back_to"] for it in judge.faults if "back_to" in it):
        listings = [it for it in judge.of("late batches") if it.get("code") != 3]
        listed = {(it["hospital"], name): fate for it in listings for name, fate in it["out"].items()}
        for call in listings:
            def lacks(step: str, batch: tuple[int, str], hospital: int = call["hospital"]) -> bool:
                return batch[0] == hospital and not listed.get(batch, {}).get(step)

            lost = [(batch, step) for batch, fate in judge.fates.items() for step in fate if fate[step] <= number and lacks(step, batch)]
            judge.require(174, not lost, call, f"the backups of snapshot {number} lack {lost}")
            undone = [batch for kind, batch in judge.acknowledged if lacks("added" if kind == "upload" else "withdrawn", batch)]
            judge.require(11, call["code"] == 4 or call["code"] == 0 and not undone, call, f"exit {call['code']}, after the loss of {undone}")
        contents = [judge.contents[batch] for batch, fate in listed.items() if not fate["withdrawn"]]
        census, expected = judge.of("late census")[-1], [list(map(str, row)) for row in judge.plaintext.answer(files.CENSUS, contents)]
        judge.require(175, list(csv.reader(io.StringIO(census["out"])))[1:] == expected, census, f"got {census['out']!r} {census['err']}, expected {expected}")
