# One search

## The problem

The planner built a whole query again for each of five reasons, one inside the other: for the policy's stricter rule, for sorting alone when steps ran out, for each set of rows, for scans across keys, and for reordered joins.
So every such choice was all or nothing. One count over all visits kept a whole query off the stored set of stays, and one join that had to sort reordered all the others. Two of the retries were steered by an error, one of them by its words.
Fixed thresholds of gates a row decided which alternatives were tried at all, and a sort's gates counted double in place of its moves.

## The design

`crates/plan/src/search` plans each subtree by itself. `Search::best` is the memo, keyed by the subtree and its `Goal`, on one *basis* of rows. A `Contest` compares the `Part`s that meet a goal.

All parts are built in the query's own circuit. A part holds its faults and its steps, so one that loses leaves nothing but dead gates. `Steps::claim_gates` gives the gates that a loser made first to the winner's steps.

| option | why not |
| --- | --- |
| search in a scratch circuit, and emit the winner again | Sorts would be built twice. Building in the query's circuit is already 31% of planning. |
| a circuit for each alternative, as before | Parts could not see what their siblings have paid for. |
| one stand-in for all sets, as before | Two parts on two sets of one shape would share wires, and so the name of a shuffle. Each source now has a dataset of its own. |

## Where a later structure goes

**A subtree on fewer rows: `Search::shorter_bases` in `search/sets.rs`.** It lists the bases that have all the rows which a subtree reads. A cap's stored timeline or an extract is one more `Source` there.
`Source::planes` says how its planes come about, which today is by reading or by a cut. A cut by a stored permutation belongs in that function, and its cost is then counted like any other.
`on_basis` plans the subtree there and wraps it in a `Method::OnSets` part. Whatever reads that part takes a table of any length, so it needs no move back.

`may_have_rows_of_its_own` says which subtrees are asked. Today those are the whole query and each aggregate that is a part, unless it reads a shared relation, has open ties, or passes on the numbers of keys. Each set numbers its keys in its own way.

**A value on another structure, and a move back into the scans: `Optimizer::column`,** whose memo is keyed by the `AccessPath`. This is what a timeline of patients needs, and it is **not yet one place**.
`here_or_exported` and `with_exports` in `optimizer/projections.rs`, and `projections_for` in `optimizer/layers.rs`, each list the paths for one kind of work, and `AccessPath` names only a table's projection. Each path that they list is costed with its moves.

**A cheaper move** must lower two bounds, or it is never tried: `Memo::least_to_move` in `optimizer/sorted.rs`, and `Search::least_to_move`.

## The cost model

A moved row weighs 22 gates for each pass. That is the measured 19 ns against 0.85 ns. The rounds count once for each wave, and a wave holds 2^31 moved bits. That figure comes from the memory of a sort's tasks in bug K1524, and **was not timed**.
Both apply to the choice between plans. A sort still chooses its own form by one wave: four would halve its rounds, but add 11 to 15% to its bits.

A sort is tried once the scans weigh more than `sort::least_cost` for its key and rows, with a move there and back. A working set is tried if its counted cut weighs less than the share of the plan that it could save.

## Figures

Gates a row are counted by `costs` over the 1,428 queries of `workload/`, at 75 million rows. Nothing was run on nodes.

| weighted mean; p95 | 2fc72f49 | one search | queries that send 5% less; 5% more |
| --- | --- | --- | --- |
| open | 303; 1,072 | 300; 1,018 | 17; 4 |
| `--guarded` | 327; 1,114 | 326; 1,055 | 19; 1 |
| `--self-service` | 476; 1,744 | 464; 1,560 | 120; 4 |

That count came before the fixes of layers, of free sorts and of the room for scans, which are described below. They brought five of those nine back to their old cost, as counted one by one.
`first-sight/4/attrition_table` still sends 8 to 12% more in all three modes, and `survey/antibiotic_days_per_thousand_visits` 10% more on an open network. Both are greedy choices between near equals.
The gains of the single changes were not counted apart. Self-service now answers `held-out-2/ed_to_other_hospital_transfers`, which it refused.

**The goal of one second is missed.** In single runs on a loaded machine, 70 guarded queries took longer, where 80 had.

## What failed, and wrong guesses

- **Moves at their full weight everywhere** made 16 guarded queries send over 5% more, by up to 2.6 times while the old double weight of sorts was still on top. One took 33% more bits to save moves. So fewer moves may now buy only 2% more bits. At 5%, two greedy choices in a row still added 14%.
- **Moves in the choice of a layer** lost 13%, since its totals are only estimated. Layers are compared without them.
- **Totals take a sort that has been built for free,** even if its plan lost. The plan by scans then counted 2,268 gates a row in place of 799, and lost to the sort. Scans are now costed before their rival is built, and a part sees only the sorts of paid parts.
- **Less room for scans beside a sort** made operators give up by their estimates, and cost one query 2.3 times. Scans are now stopped only by the operations that they have really built, at 2^19.
- **A quarter of the steps in reserve** got one query refused in self-service. A sixteenth is kept.
- The first row of each class seemed to need a threshold of its own. The cause was that scans on the timeline were held against a sort in a projection.
- **Without the last retry, by sorting alone,** seed 21 of the judge's cohort queries was refused as too large. That retry is back, for a search that has run out of steps. Why the search's own reserve fell short there was not traced.
- We expected the retries to be most of the planning time. They were not: 45% is the choice of values in the scratch circuit, 31% building, and 22% cutting into stages.

## What is left

- **`general` still chooses inside its operators.** A part names the operator, and states the rows and the order that it gives, but no goal asks for an order, and its sorts are not nodes. Joins, windows and counts still exist twice.
- The stricter rule of self-service is another query with other masks, so it has a second search. A part by scans may still be planned a second time, to share one sort.
- These constants still guess at costs: three in `optimizer/layers.rs`, one in `projections.rs`, two each in `general/join.rs` and `general/group.rs`, and three in `late_counts.rs`.
- Parts are chosen greedily, in the order of the text. An early part does not know what a later one could share.
- The slowest plans have one to two million live operations, so no search can bring them under a second. Operators on small tables need wider wires.
