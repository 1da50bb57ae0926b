# The shape of a scan's tree

**Problem.** Scans are about half of the gates of a cohort query, and most of its rounds. A work-efficient tree
takes two combinations a row and `2 log2 n` rounds: 54 at full size. A shallow one takes 27 rounds and 13
combinations a row.

**Choice.** Both. A level is work-efficient while that saves more gates than its extra round is worth
(`GATES_PER_ROUND`), and the rest of the tree is shallow. The carry between chunks enters in one combination,
where the two forms meet. No tree can be shallower than 27 rounds, since an OR of `n` bits has degree `n`, and
a patient may have all the rows.

## Four rows to a node

A sum of products is one bit on the wire, so a node can pick the latest of four rows for the price of picking the
later of two. That takes a carried bit from 2 gates a row to 1.4. We expected it to be a clear gain. Counted on
the nine cohort queries at 75 million rows (`cargo run --release -p trefoil-plan --example costs`):

| | two to a node | four to a node |
| --- | --- | --- |
| gates a row, geometric mean | 107.5 | 102.8 |
| `late_adverse_event`: gates, products, rounds | 103.9, 103.9, 160 | 94.1, 112.1, 163 |
| `feasibility`: the same | 39.6, 41.6, 77 | 38.6, 43.5, 78 |

So it is a trade: 4% fewer bytes, for about 5% more products to prove and two more rounds. On an uncapped network
that should be a wash (not timed). We kept it because real links are the limit. The gain is small because the stop
bits' own tree gets dearer, and most scans carry only one bit. It applies only to the two lowest nodes of a
2^20-row chunk, since a sum shorter than a proof's page pays for each product.

## Not built

An OR can be had in fewer rounds as a XOR of random masks and a test for zero. On paper that turns 20 rounds of a
scan into 13, for 2 more gates a row and a new term in the error bound.
