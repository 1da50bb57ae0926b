# A review of the new arguments

This is a model's review on paper, of the changes from `f97a855a` to `3829e987`, with a last look at `5595c367`.
Nothing was built or run. Where it says that something holds, I read the code and failed to break it. That is no proof.

**I found no leak, no wrong answer, no loss, and no way for a withdrawn patient to stay.** One rule of the safety study was not kept, and has been mended.

## Findings

| | finding | state |
| --- | --- | --- |
| 1 | A failed secret check of the splice raised no alarm. It was an `assert!` in `gates/src/rows/lists.rs`, which a worker reported as a crash. It would have been retried, every later upload would have failed, and nothing named `trefoil remerge`. | Mended in `f48b3424`, with a test on shares and a row in the runbook. `ledger/tests/failed_splice.rs` has since taken a real network from that alarm through `remerge`. |
| 2 | Of the splice's three checks of the timeline, only one had a test. | All three have now. |
| 3 | The manual said that a withdrawal sorts in full. Only the orders do, and the timeline may still be spliced, which is safe. | Mended. |
| 4 | A decoded entry with `keeps_manifest` could carry any manifest, which neither its signatures nor `==` cover. `History::push` overwrites it, and I found no reader of a peer's bytes before that. | Harmless today. Its owner was changing it when I ended. |
| 5 | No test ran an upload with the default patience. | The same. |
| 6 | An auditor of 0.3.0 that is given the new file of heads silently forgets the answered queries, since they are comments there. | The same. |
| 7 | `party start --keys` put back the default listening address. | Mended in `38319326`, with a test. |
| 8 | `party start --keys` needs the root key on the node's machine, and the guide did not say so. | It does now. |

## What I examined

**The proof of a move.** A seed is released only after the message or the grid that it binds, and the second point is never released. A lie about either coin changes the pads and the checkers' common element, so it tells nothing and is rejected.
Each label of a key serves one proof, and the masks name their prover. Packed rows have disjoint bits under a common weight, and a dropped row has the weight zero.
A key stream's key is a hash under a label of its own, and goes only to the party's own workers and checkpoints. A plane keeps its name only while it is the start of that stream.

**The splice.** The search's moves and the windows' move are permutations for any flags. The closing of gaps and an order's ranks rely on a sound splice, and cannot be opened without its lists.
An order's upkeep needs padding that is all zeros, and the matching of corrections needs a bound on each table's rows. A batch's check proves both, so a lying hospital cannot use either.
An entry's owner is a constant of the circuit, so no hospital can name another's rows. A seed's name covers the layout and the wires of the places, and the job's id does the rest.
The safety study asked for a full sort after any deletion or update. The code keeps orders up through those, and sorts in full only after a withdrawal or a refresh. The page's argument for that holds, and long histories are compared with a full sort.

**The bound on attempts.** The bound that was removed was not needed for soundness, since the account still keeps every attempt that may have been a failed guess.

**Checks by workers.** A worker says that an object is sound only after it has read all of it from the store, and never from its cache. On any other answer the coordinator reads it itself. Before a signature, the coordinator still looks for the objects itself, as before.
Checkpoints at cuts change only what is computed again. Their new checksums are no cryptographic hashes, and never leave the party.

**Erasure.** A list meets only the batches of its own set, which each party works out from its own log. `keeps_manifest` and the inventory's runs are written only from stored format 4 on, so a rollback before that meets neither.
A late census can only put off a deletion, and `withdraw --wait` takes a fresh one.

**The audit.** An agreed point is the end that was read before the other logs, so a query in flight is new at the next audit. A false point or a false end forces a whole audit. Only a whole audit notices that old records are gone, as the manual says.

**The policy.** The allow-list is as it was, and no new flag is opened. The messages follow from the query's text and public sizes. `MODE`, `ARG_MIN` and `ARG_MAX` become windows and aggregates that the policy knows.
Some results are charged less than before, since keys may be priced by a bit for each possible key, and constant bits are free. The charge is still no less than what a result can hold, but a day's budget now buys more.

**Founding.** Each party reads only its own keys. A drafter signs only with both other entries confirmed.

## Existing tests that have changed

No test of the Rust code was deleted. One was renamed for the new proof, and still alters every entry. These are weaker than they were:

- Every end-to-end test now has `TREFOIL_PATIENCE_S=0`, and the chaos and promise runs have 30. They keep the old timing, and so no longer test the default. The promise P38 has changed with it: release 0.3.0 said that an upload does not wait for a party that is away.
- `backup/disasters/random.rs` may back up once more before it compares stores and backups. Any later entry allows that, and not only a discard. The comparison itself is as strict.
- `run` in `clients/chromium.py` returns at the first answer, and no longer demands exactly one. A later problem of a second query could pass unseen there.
- `the_places_are_opened_to_the_last_pair_alone` passes over messages of 1,936 bytes on lane 1, which is the size of a proof's second grid. That loses very little.

The other changes follow new types, wordings or layouts, or add cases.

## What I did not read

- The planner's and the operators' new rules, the scheduler beyond its cuts, the routes as runs, and the gate connections' new threads.
- The vector kernels below `bits/src/rows/vector.rs`, and the allocator beyond a glance.
- The arithmetic of `search.rs`, `splice.rs` and `upkeep.rs` row by row. I checked why their places are permutations, and rely on the tests for the rest.
- The console beyond its tests, the proposer's pacing, the audit's spool, and the deployment files.
- The code of release 0.3.0. What I say of a rollback comes from which formats are written when.
