# A physical plan, named rules, and a memo

## The problem

The scan planner went from its logical form straight to gates. It was one type of 166 methods that called each other in a circle,
twenty of them rules with names such as `by_halves`. No plan could be printed, so nobody could see what it had chosen, and a
sort was found by looking for the words "by sorting", which some sorts lacked.

Figures are AND gates for each stored row at 75 million, under the default policy, from `costs --guarded`.

## What a plan is

Three designs were weighed. Only the last was built.

1. **A tree of relational operators**, as in DataFusion. But what the planner shares is a column: one scan serves a filter, a group
   and a sum. A tree would repeat it, and hide the main saving.
2. **A graph of operators, costed by formulas.** A formula has to know which gates are dead, which constants fold, and what each
   value's domain is. That is a second copy of every operator, and it would drift.
3. **A graph of operators, costed by emitting it into a scratch circuit.** The plan has no wires, and is emitted once more into the
   query's own circuit. Rules see domains through a trait of two methods, and make no gates.

The first version (`9bc9bf7`) gave the same cost as the old planner for all but five of about 190 queries. Emitting twice did not
show in the planning time, since the query's circuit no longer holds the losers. Errors that depend on the data now belong to the nodes
that raise them, so choosing no longer has to save and restore them.

**Printing plans found more than any profile had.** The first four that we read showed a CTE's folds planned twice under other row
names, guards tested again at rows that were known to pass them, and dates carried both ways to a row in the middle of a key.

| `possession_ratio`, `active_comparator_new_user` | gates a row |
| --- | --- |
| before | 1,289; 1,204 |
| folds that differ only in their row variables are one; expressions are simplified under what is known | 188; 825 |
| alternatives are charged for what they add to the choices made | 188; 589 |

## What a loser must not leave behind

An alternative used to cost the gates made since a mark. So what a loser had built looked free to the next choice. We did not think that
mattered, until the first row of a key became a candidate for every query: `incidence_person_time` rose from 413 to 688, because its three
totals each chose another row. A `Tally` now marks the gates that are paid for, and takes back those of a loser. That gave 371.

## A memo against ordered rewriting

`aa36556` takes the first rule that gives a plan, works at a picked row if there is one, and uses a projection wherever it can.

| geometric mean; rounds | ordered | memo |
| --- | --- | --- |
| the nine | 83.8; 142 | 75.9; 126 |
| the analysts' thirty | 162; 245 | 154; 239 |
| first unseen set | 328; 359 | 321; 356 |
| second unseen set | 424; 510 | 406; 506 |
| processor seconds to plan the analysts' thirty | 1.7 | 2.3 |

We had expected a larger gap. The rules' stages already put the likely winner first. The memo is kept for the single queries that a
fixed order gets wrong (`new_users` costs 197 with it), and because a new rule needs no thought about its place.

**An e-graph was not built.** `egg` extracts by a cost that is a sum over a tree, while most of our choices turn on sharing. Its rules
match patterns, while ours bind row variables and ask for domains. And going through 600 values would not saturate.

## One cost model

The exchange rate was a constant, for 5 ms and fast links. It is now a value in the circuit, made from the delay and the bandwidth in
the network file. The optimizer and each circuit (ripple or tree, how deep a scan) use the same one.

| the analysts' thirty | gates | products | rounds |
| --- | --- | --- | --- |
| 5 ms | 154 | 178 | 239 |
| 1 Gbit/s | 151 | 173 | 252 |
| 40 ms | 178 | 205 | 215 |

So slow links change little: bytes were already most of the cost. Sorts are the exception to counting. Whether to give up scans
altogether is still decided by constants, and a sort's gates are weighed double.

## Sorts are marked by the circuit

`sort` and `merge` record themselves under the current label, so `explain` cannot miss one. The reason comes from the planner: each
failure is an `Obstacle`, with the predicate that had no rule and the reasons of the rules that came nearest.

## What is still wrong

- A query that sorts within its plan by scans is not compared with one that sorts throughout. Once that made a count of overlapping
  pairs cost 13,400 and not 6,200.
- The limit on a plan's size is shared by its losers. A table for a narrow band can take a million operations, and then left no room
  for anything else. Bands now refuse to take more than half of what is left, and a sort's own size is not counted.
- Planning takes 79 ms at the median of the analysts' thirty and 0.5 s at worst, on a loaded machine. Queries with wide bands or
  several sorts take 2 to 7 s.
