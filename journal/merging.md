# Merging: Batcher's odd-even network, in two passes over the data

## The problem

Every upload is merged into the timeline before it is acknowledged. A row is 266 planes wide, of which 82 are
its sort key, so the timeline of 76 million rows is 5 GB at each party, and every layer of a network costs a gate
for every plane. Two cases matter: 18 large batches into nothing, and 45,000 rows into 76 million each night.
The layers of a network compare rows that are up to half the table apart, while a task holds half a million rows.

Gates, rounds and sizes below are counted from the compiled graphs:
`cargo run --release -p trefoil-ingest --example merge_costs -- 60000000`.

## Which network

Comparators, in millions, counted by formula with those against virtual padding left out. Only odd-even was built.

| merge | bitonic | odd-even |
| --- | --- | --- |
| 38 million with 38 million | 983 | 973 |
| 45,000 into 76 million | 982 | 660 |
| 1,600 into 76 million | 982 | 477 |

Bitonic is the usual choice because its layers never cross the edge of an aligned block. But it cannot use the
fact that one side is short. In odd-even, a class of rows that holds nothing from the short side is in order
already. Placing the long run at `-n..0` and the short one at `0..m` gave one rule for all layers and all sizes,
with no padding between the runs, and so no cliff: sorting 5 * 2^20 keys takes 1.30 times the gates of 4 * 2^20.

Two other plans were dropped on paper. Merging the keys alone, and then moving the payload by a shifting network,
costs a gate for each *row* and layer, where a comparator's one gate serves two rows. A shuffle with opened
comparisons would have to move the whole timeline too, and needs a security argument and a graph that depends on
opened bits; see `circuits-as-data.md`.

## Passes

One stage for each layer would write the table out 27 times. Instead the rows are seen as a matrix of 2^17 columns.
The first 10 layers keep to their columns, so a task takes a strip of 900 columns from top to bottom. The other 17
reach less than 2^17 rows, so a task takes 2^19 rows and a margin of 2^16 at each end. We expected the margins to
rule odd-even out; they shrink by half with each layer, and add 3% to that pass. On a night only the 45,000 columns
that hold a new row go through the first pass: 1.7 GB of the 5.

All merges of one level of the tree run as chunks of one stage. Written as separate circuits, the compiler would
fuse those with equal numbers of chunks into a few huge tasks, and a sort's graph would grow with its input.

## What we got wrong

| first load, 60 million encounters | G gates | rounds | largest stage's output |
| --- | --- | --- | --- |
| first version | 1,984 | 1,667 | 10.7 GB |
| with the three changes below | 1,659 | 1,034 | 5.4 GB |

- **One first pass for all merges of a level.** Its tasks are as high as the largest merge, and hospitals differ
  fourfold, so half of it was stand-in rows. Now merges within 26% of each other share a first pass.
- **A limit of 512 stretches a task.** The full timeline has 580 lines, so it got a third pass whose windows were
  mostly empty: 4.5 GB on a night, against 1.7 GB with a limit of 1,024.
- **The comparator.** A tree of "makes a carry" and "passes a carry" took 250 gates for 82 bits at depth 7, so we
  had settled for depth 12 and 169 gates. Selecting the bit at the highest difference takes 157 at depth 7. It has
  since been improved again with sums of products. A ripple would take 82, which is 18% off a whole comparator, but
  83 rounds a layer where there were 8. Not run: a task would wait several times as long as it computes (on paper),
  and memory bounds the number of tasks in flight.

Two more came from reading the workers' code against these graphs, before any large run:

- A stored plane is verified whole, and each task of the first pass takes a little of every chunk. So the stored
  rows that the pass needs are first copied out, in order, by a stage with no gates.
- Checkpoints were hashed by plane too, so each of 145 tasks would have read all 5 GB of the stage before. They are
  now kept in stripes of about 64 KiB across all outputs (`worker/src/stripes.rs`).

## Sorting

A task sorts its own rows by merge exchange, and the runs are merged as above. Cutting the sorted sequences short
after each round gives top-k: the first 20 of 73 * 2^20 keys of 64 bits take 126 G gates, and a whole sort 2,420 G.

For the last step of a query, rounds are all that counts. The first 10 rows, with 32 bits of key and 32 of payload:

| rows | network: gates, rounds | all pairs at once: gates, rounds |
| --- | --- | --- |
| 64 | 0.04 M, 140 | 0.3 M, 13 |
| 531 | 0.4 M, 280 | 18 M, 17 |
| 1,400 | 1.1 M, 315 | 122 M, 18 |

At 5 ms a round the network takes 1.4 s for 531 groups, and all pairs 0.1 s. So all pairs are compared up to 2^28
gates. These figures are from before the comparator's second improvement.

## Where it stands

Counted, with the present comparator, for 18 batches. Stored help has since added 75 G gates to each merge at full
size, and the real times, in `full-size.md`, are more than twice the estimate below.

| encounters | first load: G gates, rounds | night: G gates, rounds | one nightly batch: G gates, rounds |
| --- | --- | --- | --- |
| 1 million | 22, 817 | 3.7, 554 | 2.3, 178 |
| 4 million | 89, 1,062 | 15, 666 | 9.5, 219 |
| 15 million | 348, 1,392 | 60, 773 | 42, 247 |
| 60 million | 1,392, 2,096 | 253, 987 | 183, 353 |

At 60 million the proofs cover 1,674 G products for the load and 304 G for the night. At 10 G a second that is 170 s
and 30 s (on paper). A task holds 73 MB before its proof, and two stages' outputs, up to 11 GB a party, wait in
checkpoints at the worst moment. Listing the tasks' inputs took 1 s for the load, and 20 ms once each route was
followed once and not for each plane.

Run on a cluster of 2 workers a party at 5 ms, with 200,000 encounters, on a machine that had three times as many
busy threads as cores: the load took 8.5 s, a night 5.6 s and a single small batch 2.1 s. With 200 MB a party, so
that the merge went through checkpoints, they took 24 s, 6.9 s and 3.5 s, and a query gave the same answer.

Even one small batch rewrites the whole timeline, at 60 to 70% of the gates of a night. A small second timeline that is
merged in less often would mend that, but every query would have to merge the two.
