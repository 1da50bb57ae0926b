# Narrow copies of the small tables

## The problem

`patients` is 8% of the timeline and `medications` 12%, but every gate on them was paid at every row. In the most frequent
query, 81 of 126 gates a row went to the bands of age, the distinct count by group and the final counts, all on `patients`.
A query about `medications` alone paid for 66 million rows that it never read.

Figures are the compiled graph's own counts at 75 million rows (`cargo run --release -p trefoil-plan --example costs`, and
`-p trefoil-ingest --example merge_costs`), in gates a row of the timeline. Rounds leave out proofs. None of this was timed at
full size. Figures marked "paper" were never built.

## What is stored

A table that is at most a sixth of a timeline of 2^18 rows or more gets a copy: its own rows, in the timeline's order, with its
narrowest columns up to 64 planes and no key. A family has two copies at most, and tables with no date come first. With as many
medications as encounters, only `patients` has one. TPC-H has none.

Beside each copy lie the switches of the butterfly that compacts the table's rows, half a plane for each of 23 or 24 layers.
With them a query moves one bit either way for 11.6 gates a row (12.3 for `medications`), 23 rounds and two stages. That takes
only the AND gate, so there is nothing new to prove. The switches are shares like any other plane.

| | before | with two copies |
| --- | --- | --- |
| planes | 366 | 403 |
| a night: G gates, rounds | about 330, 990 | 393, 1,226 |
| code, without tests | | about 750 lines |

## Options

**Where it lies.** A second dataset for each copy would have touched the snapshot, its commitments, repair and collection. We
packed copies and switches into further planes of the timeline's own chunks. The store needed one line: the number of planes is
now read from the merge's graph. A copy has its own longer chunks all the same, and is read by a route.

**How the night makes it.** Moving every copied plane through the butterfly costs 12 gates a row each, some 50 G gates a copy.
Merging a batch into the old copy would cost a third of that (paper). But a merging network does not keep the order of rows that
tie, so the copy's order could differ from the timeline's, and the switches would lead to the wrong rows. Part of the cost came
back: the records of `patients` are now found in the copy and moved out, where they took a maximum over all rows.

**The layers across chunks.** A stage for each would be three or four. They all pair rows at the same place in a chunk, so one
stage does them, with a strip of every chunk in each task. With strips of 8 chunks' worth a night's task held 427 MB, so they are 4.

**Cheaper moves**, all on paper:

| idea | why not |
| --- | --- |
| shrink the table as the layers go | nothing bounds the small table's rows in any one block: all of a chunk may be `patients` |
| switches of four rows, by sums of products | 12 fewer rounds, but 2.25 times the products |
| feed a per-key OR into the butterfly level by level | free in gates, as a prefix XOR, but the result reaches only one of a patient's rows, and spreading it to the others takes the rounds that were saved |
| a copy of pairs of rows, where a key has at least two | 14 gates off `new_users`, for a third kind of site in the planner |

## The planner

A copy is a timeline of one table, so no rule was written twice. The planner has a current *site*, and two choices, both made by
building and counting:

- The last table before the totals may be made in a copy. Whatever reads another table is worked out on the timeline, joined into
  one bit where it can be, and moved.
- Conditions on one small table may be worked out in its copy and moved back, if they would cost more than 16 gates a row.

| query | gates a row (rounds), before | after |
| --- | --- | --- |
| `drug_after_diagnosis` | 126 (129) | 63 (146) |
| patients by area and cohort (`zip_areas`) | 1,343 (114) | 97 (132) |
| `possession_ratio` | 575 (276) | 72 (245) |
| `drug_overlap` | 296 (271) | 39 (214) |
| `polypharmacy` | 964 (643) | 126 (523) |
| encounters of patients with 292 days' supply of a drug | 166 (149) | 46 (200) |

The geometric mean of the 118 queries in `workload/more` that take any gates fell from 305 to 214, and that of 93 random cohort
queries from 1,490 to 936. Both include what the [stored orders](stored-orders.md) gave a few of them. Building both sites makes
planning slower: 1.7 times for `drug_after_diagnosis` and 1.3 to 1.8 times for `new_users`, in a lightly optimised build.

Only one of the nine cohort queries uses a copy, and none that of `medications`. It is kept for the queries in `workload/more`.
A move is worth about 18 gates at this size, and at a tenth of it several times that, so a small network moves fewer bits and
sends more bytes a row.

## What went wrong

- We first priced a group-by that sorts at the length of its site. The planner then moved all 64 bits of the key to the copy, for
  852 gates a row, and lost the order that the key was known to be in. But a sort compacts its rows first, wherever they are.
- What came back from a copy was not masked by the table's tag, since every filter ANDs that in. Except when the condition that
  was moved is itself what says that a row belongs. The judge found it at once: half of its data sets now force the copies.
- Scans chose their trees one by one, so fifteen short scans side by side each bought the same rounds: 10.4 gates a row for the
  distinct count in the copy. As one scan of fifteen pairs it takes 5.
- A changed random stream in one test found an old wrong answer. A capped count in a window that begins days away went from the
  first row in the window to the next. That first row came from a merge, which may exchange the rows of one day.
