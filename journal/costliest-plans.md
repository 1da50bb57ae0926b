# The costliest plans

## The problem

The hour's p95 is the sixth dearest of 100 queries. On separate machines a worker's gates and its fetches share one link, and nobody had counted the fetches.
A model wrote `workload/held-out-10` before it read the planner, and `costs` learnt to count the bits of shares that tasks read *across* chunks.

Figures are for each of 75 million rows: the weighted mean; the weighted p95; the worst. *Bits* are gates and those fetches together. **All are counted. Nothing here was timed.**

## First sight, and the result

| | gates before | after | fetched before | after | bits before | after |
| --- | --- | --- | --- | --- | --- | --- |
| `held-out-10`, under a study | **496; 1,468; 7,893** | 473; 1,234; 7,893 | 164; 1,114 | 93; 249 | 660; 2,582 | 566; 1,483 |
| in self-service, which refuses 8 queries | **1,061; 2,546; 26,947** | 498; 1,435; 8,323 | 311; 493 | 148; 267 | 1,372; 3,039 | 646; 1,702 |
| under the open policy | **450; 1,336; 7,762** | 430; 1,313; 7,693 | 151; 1,001 | 87; 376 | 601; 2,310 | 517; 1,492 |
| `held-out-9`, under a study | 201; 822; 2,605 | 196; 782; 2,564 | 47; 362 | 28; 154 | 248; 1,184 | **224; 935** |
| in self-service | 276; 1,117; 3,324 | 269; 1,117; 3,248 | 59; 419 | 35; 172 | 335; 1,435 | 304; 1,325 |
| under the open policy | 182; 822; 1,611 | 177; 782; 1,570 | 46; 362 | 26; 154 | 227; 1,184 | 203; 935 |

`held-out-9` was counted as a whole, once before and once after, and none of its queries was read. **Its bits fall by a tenth in the mean and a fifth at the p95, and its gates by only 2% and 5%.** Flights stay as they were.
The new set costs two and a half times as much, since five of its queries meet cliffs. In self-service `held-out-9` cost what it had before [the policy's last fixes](ways-into-a-value.md).
On the queries that it answers, self-service now takes 1.4 times a study's gates in the new set, and 1.5 times in `held-out-9`.

## What each change gains

These are the bits of `held-out-10` under a study, with the changes in this order. They were not counted apart on `held-out-9`.

| change | the set | a query that shows it: gates + fetched |
| --- | --- | --- |
| before | 660; 2,582 | |
| A move to secret places takes the three passes of a stored move (`circuits/src/placement.rs`). | 592; 1,898 | `sas_pediatric_asthma_ed` of set 6, with the next two rows: from 1,399 + 675 to 1,272 + 212 |
| A route or a thin slice of a route reads that one's sources (`gates/src/rerouting.rs`). | 589; 1,898 | `econ_ninety_day_episode_cost`: from 2,613 fetched to 2,410 |
| Moves within chunks are made as stored ones too. | 585; 1,898 | totals of clustered rows: about 20 gates for each pass |
| A running XOR hands its rows on, and does not fetch them twice. | the same | `dbplyr_copd_by_setting` of set 6: from 959 fetched to 801 |
| A product of two differences between rows is multiplied out (`rules/distribute_total.rs`). | 566; 1,483 | `dbplyr_slice_min_first_stay`: from 1,398 + 500 to 874 + 90, and in self-service from 26,947 + 8,781 to 1,020 + 97 |

The last rule had its query in view, and that query is the set's p95. So the last row says little about new queries.

**The move.** A compaction or a counting sort took its rows to other chunks, through three passes, through an exchange by the opened places, and to their own chunks again. A pass leaves two of three shares as key streams, so its exchange fetches two thirds of a bit for each.
The other three steps fetched two bits each. So the passes were only a quarter of the 8.2 bits that a wire took. The last pass of a stored move leads to any shape and drops the rows that are not wanted, which leaves about 2.1.
The places are now opened to one pair of parties and not to all, by [the argument for stored moves](../docs/shuffle.md#a-stored-move). The party that is not shown them sends fewer bytes than the others.

**The deviation of an age at the visit** needs the total of `(year - birth_year)^2`. No rule took that apart, so the planner went through all years, for 17 s where it now takes 4.

Sets 2 and 5 to 8 fall by 4 to 9% in the mean of their bits, and none of their queries rises by over 2%. The flights of `sas_standardised_mortality` rise by a sixth, and its bits fall by a quarter.
The second and third changes take about 1% off the gates of a night. We did not count a night before the first.

## What failed, and wrong guesses

- **To count fetches in the cost model changed no plan** of the 120 queries of sets 6 and 10. A plan that fetches much also moves many rows, which already weighs. We built it, and took it out.
- **We expected fetches to be as many as gates.** They were an eighth to a third, by the set. Tasks read more than that from earlier stages of their own chunk, and only the placing of tasks can keep that off the links.
- We expected much from routes of routes, since many stages only copy. Most of those copies went with the old move.
- To shuffle a compaction's blocks in the table's own 72 chunks would save a change of chunks. But its slots would be 40% padding, in five times as many pieces, which comes out the same on paper.
- The sample of a large sort begins with one task of about 40 to 60 MB. To weigh its gates twice as much would save about an eighth of its time on paper, for more flights in every small sort. We did not build that.

## What is left

- **`dq_fills_before_birth_or_after_death` uses up the planner's steps**, which took 16 to 46 s on a busy machine. It counts the pairs that meet one of two ranges, and the planner takes a sort for each year.
  In self-service its plan depends on where the steps run out, and **rose from 5,914 + 3,987 to 8,007 + 8,109.**
- The cost of an episode around each stay merges the whole timeline with itself, for 7,900 gates, though only stays begin one. Distinct patients by a decade of age at the visit list their pairs, for 7,400.
- Providers by the prescriptions of their visits take 3,300, since weights of 24 bits go through two stored orders.
- A sort by comparisons still fetches about 8.7 bits for each wire. Its pair could join the last pass to the opened order, as the move now does.
- Nothing was done for the time that planning takes, or for the cost of self-service.
