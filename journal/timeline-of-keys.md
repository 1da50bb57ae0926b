# The timeline of keys

## The problem

Patients are about 8% of the rows. A query that had reduced them to one row each still ranked, tiled, sorted and divided all 75 million rows, unless the projection of `patients` happened to hold them.
Deciles of spending took 2,628 gates a row, and a join of two tables of patients sorted 241 million rows.

## The design

A merge stores one more [structure](../crates/structures/README.md#the-timeline-of-keys), with a stored move and two planes. The planner notes which tables have one row for each key, and leaves them where they are.
The operator that reads such a table decides whether to move it (`general/per_key.rs`). What moves is a minimum cut of the gates that work row by row (`gates/src/waist.rs`).

| option | why not |
| --- | --- |
| one more access path for the optimizer of scans | It would serve only what scans can plan, and not sorts, joins, models or saved tables. Layers are compared by a rough estimate, which knows nothing of their readers. |
| to move each node's value, before or after its formula | The narrowest place is often inside a formula. The cut finds it without knowing SQL. |
| to move every such table at once | A move takes the processors as long as 110 gates a row, and most aggregates of patients take less. |
| switches beside the stored move | They win below 16 wires, where a move seldom pays. They would take 0.68 GB more for each snapshot (paper). |
| copies of the token, and of the flags of each table | The token is 0.3 GB (paper), and a key's number needs no copy. The flags saved 3 gates each. |

Projections still have their own three places in the optimizer. The cut could replace their imports, which was not tried.

## Figures

All are gates a row, counted by `costs --guarded` at 75 million rows over 1,422 queries of `workload/`. Nothing was timed. `--without-keys` gives the left side.

| beside | weighted mean | p95 | worst |
| --- | --- | --- | --- |
| nothing else, by switches at 12 gates a wire | 325 to 309 | 1,106 to 1,059 | 66,590 to 35,085 |
| stored moves | 313 to 293 | 965 to 940 | 66,590 to 35,085 |
| stored moves, caps and the new sorts | 228 to 206 | 776 to 752 | 67,822 to 26,651 |

In self-service the last row is 323 to 275, 1,262 to 1,219, and 114,351 to 37,192. On the queries that both modes answer, it costs 1.8 times a study's mean, where it cost 2.1. **The goal of 1.3 is missed.**

About 35 queries gain under a study. Deciles of spending go from 2,628 to 757, and a weighted comparison from 6,479 to 901. They keep nearly all their rounds, so deciles still wait for about 2,600.

`risk_set_sizes_for_bleeds` goes from 67,822 to 6,708, which is much of the mean's gain. **Its join has less room**, since the default is 1.5 times the inputs' bounds, and those are now the patients'. Such a query may have to state `join_rows`.

The bound on groups by the key gains three queries by itself, and halves the dearest in self-service. `main_diagnosis_of_each_person` rises from 1,777 to 1,944, since its working set no longer wins. The cause was not traced.

The structure takes about 0.6 GB for all three parties, and twice that while a merge holds two snapshots (paper).

## What failed, and wrong guesses

- **The policy's counts of patients do not gain.** Each takes about 5 gates a row where it lies. Self-service is dear because of a few sorts, above all for the courses along a list. Those now run on patients, at a seventh to a nineteenth of their cost.
- To take no pairs of rows wherever a table could move made 49 queries dearer. An operator now gets both forms.
- The first comparison left out the gates below the cut, though pairs halve them. It moved 13 queries that should have stayed.
- The cost model counts all rounds again for each wave of a move. A query with 3,000 rounds before a move therefore stayed. The comparison now leaves out the rounds that both plans take.
- Formulas of small keys can move with their narrow widths, or be made again at full width (commit 7258af29). Full width gained 860 and 290 on two queries, and lost 2,280, 540 and 360 on three.
- Both forms of a table raised their faults, which kept the loser's gates alive.

## What is left

- A set has no stored move to its keys, so each wire takes 12 gates there.
- A formula of one patient's totals that is read in each of their rows is still computed in each.
- The test for a division by zero stays on the long side of the move.
