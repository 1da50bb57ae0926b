# B3040: while two parties replace their keys, no lease or saved table can be made

**Promise.** P68 (keys are replaced without a pause in service). The manual does not say "one party at a time", and one network file for all is the cheapest way.

**How it shows.** Two or three parties do step 1 of operators.md, "Keys", with one file. Until step 2, which waits for every member, `snapshots keep`, `CREATE TABLE` and `discard` exit 3 with
"another party's vote is missing or false". `status` exits 0. No fault is needed. It ends at step 2, and nothing was seen lost. By reading, `steward withdraw` fails alike.

**Cause.** `records/src/ballot.rs:84` weighs a vote by an earlier key as `Retired`, though that key is not retired yet (`last_snapshot` is `None`). [Retired, Retired, Present] does not convince parties 0 and 1 (`records/src/set.rs:137`).

**Proposed fix.** Count a listed key that is not retired as present in `convince` and `judge`, and still owe a vote under the key that the node signs with. That also mends X3042's `--step-1`.

Script: `B3040-two-parties-change-keys-and-no-record-passes.py` (needs `tool_operators.py` beside it). Exit 1 at 6f922d06, and 0 with `--control`.

Seen once: if party 1 also loses its disks in that state, a query on a kept snapshot exits 2 with "snapshot 1 is not kept", while `snapshots list` shows it. It is back after step 2.

Open. Found by a model's test of the operators' tools. Its script is not in this repository.
