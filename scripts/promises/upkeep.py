"""What `--backups` and `--upgrades` add: operators who follow docs/backup.md and docs/upgrades.md, and the judging of that."""

import contextlib
import os
import re
import struct
import subprocess
import time
from pathlib import Path
from typing import Any

PARTIES = range(3)
ACCEPT = ["--accept-loss", "--forgive-budgets"]
# A party notes the others' lineages every ten seconds.
LINEAGES_S = 15
CLOSED_S = 12
# The longest pause of a switch, and the longest of any other call.
PAUSE_S, LIMIT_S = 30, 120


def operate(recorder: Any, party: int, kind: str, words: list[Any], kill_after_s: float | None = None, **about: Any) -> Any:
    config = recorder.net / f"party-{party}/config/coordinator-0.toml"
    return recorder.call(kind, "operator", [kind, *words, "--config", config], {"party": party, **about}, kill_after_s=kill_after_s)


def location(recorder: Any, party: int) -> Any:
    return recorder.work / f"backups/of-party-{party}"


def back_up(recorder: Any, party: int, kill_after_s: float | None = None) -> Any:
    words = ["--to", location(recorder, party)]
    end = operate(recorder, party, "backup", words, kill_after_s)
    return operate(recorder, party, "backup", [*words, "--accept-loss"], accepts=True) if end["code"] == 2 else end


def is_written(end: Any) -> bool:
    """While the other coordinators are down, a backup cannot learn whether theirs have the same shares, and exits 3."""
    return end["code"] == 0 or end["code"] == 3 and "this backup is written" in end["err"]


def take_backups(recorder: Any) -> None:
    """Whatever else goes on. Some are killed."""
    dice = recorder.dice("backups")
    while not recorder.over.wait(dice.uniform(0, 6)):
        with recorder.backing_up:
            back_up(recorder, dice.choice(PARTIES), dice.uniform(0.02, 0.5) if dice.random() < 0.3 else None)


def reopen(network: Any, event: dict[str, Any], parties: list[int]) -> None:
    """The hospitals state their last changes, and then one party after another reopens. No query may be answered until the last has.

    The operators go on without the hospitals that never took part. A party that was restored alone takes the other operators' word.
    """
    recorder, began = network.recorder, time.time()
    options = [*ACCEPT, "--others-kept-their-disks"]
    if len(parties) > 1:
        absent = recorder.confirm_hospitals(may_miss="back_to" in event)
        recorder.confirm_steward()
        options = [*ACCEPT, "--without-hospitals", ",".join(map(str, absent))]
    for party in parties:
        time.sleep(CLOSED_S / len(parties))
        recorder.late_census()
        event["closed"] = [began, time.time()]
        recorder.until_decided(lambda party=party: operate(recorder, party, "reopen", options))


def restore(network: Any, party: int, with_restart: bool) -> None:
    """A party loses all just after an acknowledgment, and comes back from a backup before it.

    It must need `reopen` if another party's coordinators restart meanwhile, and must not otherwise.
    """
    recorder, dice = network.recorder, network.dice

    def fill() -> None:
        words = ["--from", location(recorder, party)]
        if dice.random() < 0.5 or operate(recorder, party, "restore", words, dice.uniform(0.02, 0.3))["code"] != 0:
            operate(recorder, party, "restore", words)

    if not network.await_whole():
        return
    with contextlib.ExitStack() as locks:
        if not with_restart:
            locks.enter_context(recorder.altering)
        time.sleep(LINEAGES_S)
        locks.enter_context(recorder.backing_up)
        if back_up(recorder, party)["code"] != 0:
            return
        network.await_acknowledgment("upload")
        back_up(recorder, party, dice.uniform(0.02, 0.2))
        network.await_acknowledgment(dice.choice(["withdraw", "discard", "release", *["end study"] * recorder.is_guarded]), 15)
        with network.fault(f"restored from a backup{', with a restart,' * with_restart} at party {party}") as event:
            with network.down(network.of(party)):
                began = time.time()
                network.replace(event, party, "catalog", "empty")
                network.replace(event, party, "store", "empty", fill)
                with network.down(network.of((party + 1) % 3, "coordinator") * with_restart):
                    pass
                event["outage"] = [began, time.time()]
            reopen(network, event, [party] * with_restart)
            network.whole_since = time.time()
            event["is_back"] = network.await_whole()


def install(recorder: Any) -> list[str]:
    """Returns the names of this release and of a later one, which by default is a copy with other numbers in its stamp."""
    def run(program: Any) -> str:
        return subprocess.run([program, "upgrade", "install"], capture_output=True, text=True, check=True).stdout.strip()

    os.environ["TREFOIL_RELEASES"] = str(recorder.work / "releases")
    own, later = run(recorder.options.trefoil), recorder.work / "releases/later"
    if recorder.options.later:
        return [own, run(recorder.options.later)]
    engine, stored = map(int, re.findall(r"-[es](\d+)", own))
    old, new = (b"trefoil's release stamp:" + struct.pack("2I", engine + more, stored + more) for more in (0, 1))
    later.write_bytes(Path(recorder.options.trefoil).read_bytes().replace(old, new))
    later.chmod(0o755)
    return [own, run(later)]


def switch(network: Any, party: int, is_calm: bool) -> None:
    """An upgrade, or its rollback. This party votes last. Unless all is calm, another fault strikes at once."""
    recorder, dice = network.recorder, network.dice
    network.releases.reverse()
    release = network.releases[0]
    program = recorder.work / "releases" / release / "trefoil"
    nodes = [it for it in network.nodes if it.role in ("coordinator", "worker")]

    def runs_it(node: Any) -> bool:
        with contextlib.suppress(OSError):
            return Path(f"/proc/{node.pid()}/exe").samefile(program)
        return False

    def vote(voter: int) -> bool:
        end = recorder.until_decided(lambda: operate(recorder, voter, "upgrade", ["activate", release]))
        return f"In force: {release}" in end["out"]

    network.await_whole()
    time.sleep(17 * is_calm)
    for other in (it for it in PARTIES if it != party):
        vote(other)
    time.sleep(3)
    with network.fault(f"switch{' amid a fault' * (not is_calm)}", is_calm_switch=is_calm, early=sum(map(runs_it, nodes))) as event:
        vote(party)
        if not is_calm:
            time.sleep(dice.uniform(0, 2))
            network.single[dice.choice(sorted(network.single))](dice.choice(PARTIES))
        deadline = time.time() + LIMIT_S
        # A node that the old program starts after a rollback has no reason to execute its copy.
        while (behind := [f"{it.party} {it.name}" for it in nodes if not same_program(it.pid(), program)]) and time.time() < deadline:
            time.sleep(1)
            # The fault may have taken a vote that no other party had yet heard of.
            if not is_calm and time.time() > deadline - LIMIT_S + PAUSE_S and len(behind) == len(nodes):
                any(map(vote, PARTIES))
        event["behind"], recorder.in_force = behind, program


def finalize(network: Any) -> None:
    """The later release is finalized, with a fault between the votes. Then a party goes back to before them, and each operator tries a rollback."""
    recorder, dice = network.recorder, network.dice
    later, earlier = sorted(network.releases, key=stored_format, reverse=True)
    if network.releases[0] != later:
        switch(network, dice.choice(PARTIES), is_calm=False)

    def ask(party: int, *words: str, **about: Any) -> bool:
        end = recorder.until_decided(lambda: operate(recorder, party, "upgrade", list(words), **about))
        return f"In force: {later}, storing format {stored_format(later)}" in end["out"]

    network.await_whole()
    network.back_up()
    *others, last = dice.sample(PARTIES, 3)
    is_early = any(ask(party, "finalize", later) for party in others)
    network.single[dice.choice(sorted(network.single))](dice.choice(PARTIES))
    network.await_whole()
    is_early |= ask(last, "status")
    deadline = time.time() + LIMIT_S
    while not (is_final := all(ask(party, "status") for party in PARTIES)) and time.time() < deadline:
        any(ask(party, "finalize", later) for party in (last, *others))
        time.sleep(2)
    network.put_back([dice.choice(PARTIES)], *((["catalog"], "empty") if recorder.options.servers else (["catalog", "store"], "recent")))
    network.await_whole()
    for party in PARTIES:
        ask(party, "activate", earlier, is_too_late=True)
    recorder.write(kind="finalized", began=time.time(), is_early=is_early, is_final=is_final and all(ask(party, "status") for party in PARTIES))


def stored_format(release: str) -> int:
    return int(release.rsplit("-s", 1)[1])


def same_program(pid: int | None, program: Path) -> bool:
    return subprocess.run(["cmp", "--silent", f"/proc/{pid}/exe", program], check=False).returncode == 0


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
        if "behind" in fault:
            judge.require(160, not fault["early"], fault, f"{fault['early']} nodes switched on two votes")
            judge.require(160, not fault["behind"], fault, f"these have not switched: {fault['behind']}")
    for event in judge.of("finalized"):
        judge.require(160, not event["is_early"], event, "a release was finalized on two votes")
        judge.require(160, event["is_final"], event, "a release was not finalized on three votes, or did not stay so")
    for call in (it for it in judge.of("upgrade") if it.get("is_too_late")):
        judge.require(160, call.get("code") != 0, call, "a party voted for a rollback past a finalized release")
    restores = judge.of("restore")
    for place, call in enumerate(restores):
        # One that is killed may have ended its work.
        is_done = place and restores[place - 1].get("code") == "killed" and "overwrites nothing" in call.get("err", "").replace("│ ", "")
        judge.require(175, call.get("code") in (0, "killed") or is_done, call, f"the restore failed: {call.get('err')}")
    for fault in (it for it in judge.faults if it.get("is_calm_switch")):
        for call in judge.of("query", "detach", "fetch", "upload", "withdraw", "table", "fit"):
            if judge.near([fault], call) and judge.near(judge.faults, call) == [fault] and not judge.near(judge.restarts, call, 5):
                judge.require(160, call.get("code") != 3 or judge.is_being_revised(call), call, f"{call['kind']} failed in a switch: {call.get('err')}")
