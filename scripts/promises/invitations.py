"""The members of `--keys` who come by invitation, the thieves of their used invitations, and the judging of that."""

import collections
from concurrent.futures import ThreadPoolExecutor
from typing import Any

PARTIES = range(3)
KINDS = ("invite", "accept", "member's query", "member's renewal", "member's audit")


def enrol(recorder: Any) -> None:
    dice, folder = recorder.dice("invitations"), recorder.net / "keys"
    used: list[str] = []

    def invite(name: str, party: int) -> bool:
        """Only the coordinator that is in charge answers."""
        configs = sorted(recorder.net.glob(f"party-{party}/config/coordinator-?.toml"))
        words = ["party", "invite", "--researcher", name, "--out", folder / f"{name}.from-{party}"]
        return any(recorder.call("invite", "operator", [*words, "--config", it])["code"] == 0 for it in configs)

    def accept(name: str, holder: str, kill_after_s: float | None = None) -> bool:
        words = ["enrol", "accept", "--key", folder / f"{holder}.key", "--network", folder / "network", "--out", recorder.profile(holder, False)]
        about = {"invitation": name, "holder": holder}
        return bool(recorder.call("accept", "operator", [*words, *(folder / f"{name}.from-{it}" for it in PARTIES)], about, None, kill_after_s)["code"] == 0)

    while not recorder.over.wait(dice.uniform(1, 5)):
        if used:
            accept(name := dice.choice(used[-8:]), f"thief-of-{name}")
        name = f"member-{len(used)}"
        if not all(invite(name, party) for party in PARTIES):
            continue
        used.append(name)
        if dice.random() < 0.3:
            accept(name, name, dice.uniform(0.01, 0.1))
        with ThreadPoolExecutor() as pool:
            is_in, *_ = pool.map(accept, [name, name], [name, f"rival-of-{name}"][:1 + (dice.random() < 0.3)])
        if is_in:
            recorder.call("member's renewal", name, ["enrol", "renew"], {"invitation": name})
            recorder.call("member's query", name, ["query", "SELECT COUNT(*) FROM patients"], {"invitation": name})
            recorder.call("member's audit", name, ["audit"], {"invitation": name}, digest=len)


def check(judge: Any) -> None:
    calls = collections.defaultdict(list)
    for call in judge.of(*KINDS[1:]):
        calls[call["invitation"]].append(call)
    for name, own in calls.items():
        invited = [it for it in judge.done("invite") if it["ended"] < own[0]["began"]][-len(PARTIES)]
        holders = set()
        for call in (it for it in own if it.get("code") in (0, 2)):
            if call["kind"] == "member's audit":
                judge.require(176, call["code"] == 2, call, "an invited researcher has read the audit logs")
            elif call["code"] == 0:
                holders.add(call.get("holder", name))
                judge.require(176, len(holders) == 1, call, f"one invitation has served {sorted(holders)}")
            elif judge.is_calm({**call, "began": invited["began"]}):
                rivals = {it["holder"] for it in own if it["kind"] == "accept" and it["began"] < call["ended"]}
                judge.require(176, call["kind"] == "accept" and len(rivals) > 1, call, f"{call['kind']} was refused: {call['err']}")
