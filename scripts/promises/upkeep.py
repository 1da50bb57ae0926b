"""What `--backups` adds: operators who follow docs/backup.md, and the judging of that."""

import re
import time
from typing import Any

PARTIES = range(3)
# A party notes the others' lineages every ten seconds.
LINEAGES_S = 15


def operate(recorder: Any, party: int, kind: str, words: list[Any], kill_after_s: float | None = None, **about: Any) -> Any:
    config = recorder.net / f"party-{party}/config/coordinator-0.toml"
    return recorder.call(kind, "operator", [kind, *words, "--config", config], {"party": party, **about}, kill_after_s=kill_after_s)


def location(recorder: Any, party: int) -> Any:
    return recorder.work / f"backups/of-party-{party}"


def back_up(recorder: Any, party: int, kill_after_s: float | None = None) -> Any:
    words = ["--to", location(recorder, party)]
    end = operate(recorder, party, "backup", words, kill_after_s)
    return operate(recorder, party, "backup", [*words, "--accept-loss"], accepts=True) if end["code"] == 2 else end


def take_backups(recorder: Any) -> None:
    """Whatever else goes on. Some are killed."""
    dice = recorder.dice("backups")
    while not recorder.over.wait(dice.uniform(0, 6)):
        with recorder.backing_up:
            back_up(recorder, dice.choice(PARTIES), dice.uniform(0.02, 0.5) if dice.random() < 0.3 else None)


def restore(network: Any, party: int) -> None:
    """A party loses all just after an acknowledgment, and comes back from a backup before it. It must need no `reopen`."""
    recorder, dice = network.recorder, network.dice

    def fill() -> None:
        words = ["--from", location(recorder, party)]
        if dice.random() < 0.5 or operate(recorder, party, "restore", words, dice.uniform(0.02, 0.3))["code"] != 0:
            operate(recorder, party, "restore", words)

    if not network.await_whole():
        return
    time.sleep(LINEAGES_S)
    with recorder.backing_up:
        if back_up(recorder, party)["code"] != 0:
            return
        network.await_acknowledgment("upload")
        back_up(recorder, party, dice.uniform(0.02, 0.2))
        network.await_acknowledgment(dice.choice(["withdraw", "discard", "release", *["end study"] * recorder.is_guarded]), 15)
        with network.fault(f"restored from a backup at party {party}") as event:
            with network.down(network.of(party)):
                began = time.time()
                network.replace(event, party, "catalog", "empty")
                network.replace(event, party, "store", "empty", fill)
                event["outage"] = [began, time.time()]
            network.whole_since = time.time()
            event["is_back"] = network.await_whole()


def check(judge: Any) -> None:
    sound_at = [0.0 for _ in PARTIES]
    for call in (it for it in judge.of("backup") if it.get("code") in (0, 2)):
        harms = [it for it in judge.faults if any(party == call["party"] for party, _ in it["lost"]) or it["text"].startswith("each other's")]
        # A loss refuses one backup. With the loss accepted, only one that has yet to be repaired does.
        since = call if call.get("accepts") or call["code"] == 0 else {**call, "began": sound_at[call["party"]]}
        if not judge.near(harms, since):
            number, due = re.search(r"has snapshot (\d+)", call["out"]), judge.newest_before(call["began"])
            judge.require(174, number and int(number[1]) >= due, call, f"after snapshot {due}: {call['out']} {call['err']}")
        if call["code"] == 0:
            sound_at[call["party"]] = call["began"]
    for fault in judge.faults:
        if "is_back" in fault:
            judge.require(175, fault["is_back"], fault, f"{fault['text']}: no query was answered afterwards")
    restores = judge.of("restore")
    for place, call in enumerate(restores):
        # One that is killed may have ended its work.
        is_done = place and restores[place - 1].get("code") == "killed" and "overwrites nothing" in call.get("err", "").replace("│ ", "")
        judge.require(175, call.get("code") in (0, "killed") or is_done, call, f"the restore failed: {call.get('err')}")
