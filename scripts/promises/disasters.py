"""What `--backups` does to several parties at once, and the judging of that.

Under load they come back from backups that lack nothing. Going back to older ones gives a snapshot's number a second meaning,
so that comes after all else, in calls of kinds of their own.
"""

import csv
import io
import re
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import refreshes
import upkeep
from upkeep import PARTIES

KINDS = ("reopen", "old backup", "late census", "late batches", "census after reports", "confirm")


def restore(network: Any, event: dict[str, Any], party: int, words: list[Any]) -> None:
    network.replace(event, party, "catalog", "empty")
    network.replace(event, party, "store", "empty", lambda: upkeep.operate(network.recorder, party, "restore", words), spares=False)


def back_up_whole(recorder: Any) -> bool:
    """Backs up all three stopped parties, and says whether a restore from these backups would lose nothing.

    It would if the kill came within a commit, so that one party alone has the newest snapshot. The manual then has all
    three go back with `--up-to`, which only `go_back` can judge.
    """
    ends = [upkeep.back_up(recorder, party) for party in PARTIES]
    heads = sorted(snapshots_in(end for end in ends if upkeep.is_written(end)))
    return len(heads) == 3 and heads[1] == heads[2]


def snapshots_in(backups: Iterable[Any]) -> list[int]:
    return [int(number) for end in backups for number in re.findall(r"has snapshot (\d+)", end["out"])]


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
                has_backups = back_up_whole(recorder)
                for party in parties * has_backups:
                    restore(network, event, party, ["--from", upkeep.location(recorder, party)])
                event["outage"] = [began, time.time()]
            upkeep.reopen(network, event, parties * has_backups)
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
        return snapshots_in(pool.map(take, PARTIES))


def go_back(network: Any, snapshots: list[int]) -> None:
    """All three lose all, and have only those backups."""
    recorder, middle = network.recorder, sorted(snapshots)[1]
    with network.fault("all three go back to their backups", back_to=middle) as event:
        with network.down(network.nodes):
            for party in PARTIES:
                restore(network, event, party, ["--from", recorder.work / f"backups/old-{party}", "--up-to", middle])
        recorder.until_decided(lambda: upkeep.operate(recorder, network.dice.choice(PARTIES), "reopen", upkeep.ACCEPT, is_too_early=True))
        upkeep.reopen(network, event, list(PARTIES))
        recorder.close_again()


def check(judge: Any) -> None:
    for began, ended in (it["closed"] for it in judge.faults if "closed" in it):
        for call in judge.of("query", "detach", "fit", "late census"):
            if began < call["began"] and call.get("ended", ended) < ended:
                judge.require(175, call["code"] != 0, call, "it was answered before the last restored party was reopened")
    for call in judge.of("reopen", "old backup"):
        if call.get("is_too_early"):
            judge.require(175, call.get("code") != 0, call, "a party was reopened before any hospital had stated its last change")
        else:
            judge.require(175, call.get("code") != 2, call, f"{call['kind']} was refused: {call.get('err')}")
    for call in judge.of("confirm"):
        judge.require(175, call.get("code") in (0, 3), call, f"after a restore: {call.get('err')}")
    for number in (it["back_to"] for it in judge.faults if "back_to" in it):
        listed = {(it["hospital"], name): fate for it in judge.done("late listing") for name, fate in it["out"].items()}
        for call in (it for it in judge.of("late batches") if it.get("code") != 3):
            lost = {(batch, step): at for batch, fate in judge.fates.items() for step, at in fate.items()
                    if batch[0] == call["hospital"] and not listed.get(batch, {}).get(step)}
            due = [it for it, at in lost.items() if at <= number]
            judge.require(174, not due, call, f"the backups of snapshot {number} lack {due}")
            # One hospital has two profiles. Each must name the lost changes that were acknowledged to it.
            undone = {it["batch"] for it in judge.done("upload", "withdraw") if it["is_slow"] == call["is_slow"]
                      and ((it["hospital"], it["batch"]), "added" if it["kind"] == "upload" else "withdrawn") in lost}
            judge.require(11, call["code"] == 4 and lost or call["code"] == 0 and not undone, call, f"exit {call['code']}, after the loss of {undone}")
            unnamed = [name for name in sorted(undone) if f'"{name}"' not in call["err"].replace("│", "").replace(" ", "")]
            judge.require(11, not unnamed, call, f"the loss of {unnamed} is not named: {call['err']}")
        reporters = {it["hospital"] for it in judge.of("late batches") if it.get("code") == 4}
        for call in judge.of("census after reports"):
            said = " ".join(call.get("err", "").replace("│", " ").split())
            is_withheld = call.get("code") == 3 and any(f"rows of hospital {it}, which has not answered" in said for it in reporters)
            judge.require(175, is_withheld if reporters else call.get("code") == 0, call, f"exit {call.get('code')}, after the hospitals' reports: {call.get('err')}")
        superseded = refreshes.superseded(judge, {batch: fate["added"]["number"] for batch, fate in listed.items()})
        contents = [judge.contents[batch] for batch, fate in listed.items() if not fate["withdrawn"] and batch not in superseded and batch in judge.contents]
        census = judge.of("late census")[-1]
        expected = [list(map(str, row)) for row in judge.plaintext.answer(census["sql"], contents)]
        judge.require(175, list(csv.reader(io.StringIO(census["out"])))[1:] == expected, census, f"got {census['out']!r} {census['err']}, expected {expected}")
