# X3042: after a change of keys, a rebuilt party never follows the release in force

**Promise.** P301 (a coordinator that lost its disk follows the switch), P231, P292.

**How it shows.** The parties have switched, and the old program still starts the nodes, as upgrades.md has it until after `finalize`. Party 1 loses its disks, and either
(a) its keys too, and follows remedy 3 with `--lost-from`; or (b) party 0 is in step 1 of a planned change (`--step-1`).
Party 1 says "No release has been activated", and stays on the old engine. The whole network is down.
Voting again does not always help. In (a) after `finalize`, its `activate` makes a step of format 1 that nobody can join, and `finalize` says "activate first". In (b) party 0's vote is refused ("finish the change of keys first").
By reading, starting its nodes with the new program by hand gets round it. The later release is a copy with another stamp, as in `trefoil/tests/upgrades.rs`.

**Cause.** `records/src/upgrade.rs:82` strips each vote under an earlier key from a certificate that is shown, even if both other parties have signed it with present keys, or the judge itself has. Records have `Votes::convince` for this.

**Proposed fix.** Let votes under a key that is not yet retired count (B3040). For (a), let the operator's `activate` join the step that both others have voted for, whatever its format, and say so in the runbook and in `status`.
(Taking a certificate whose own vote is under a retired key would make the script pass unaided, but lets a thief of that key vote for this party. If you choose the manual step, add it to the script.)

Script: `X3042-rebuilt-party-misses-the-switch-after-a-change-of-keys.py` (needs `tool_operators.py` beside it). Exit 1 at 6f922d06, and 0 with `--control`.

Open. Found by a model's test of the operators' tools. Its script is not in this repository.
