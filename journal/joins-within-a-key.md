# Joins within a key: equalities, small tables and first pairs

## The problem

Of 120 cohort queries that were written from the schema alone, 21 cost more than 1,400 gates a row, and those set the p95. To find
more of their kind we wrote 50 queries that each have an unusual condition between two rows. Their geometric mean at `8b0ad91` was 3,260,
and 15 cost more than 10,000. Nearly all of those had fallen out of the timeline altogether, into joins that sort by the 64-bit key.

Figures are AND gates for each of 75 million rows, under the default policy. Those of the first table are from `ed4d51c`; [the second](#the-rules-on-top-of-010) is from today's planner. Some rows are from 60 more queries, written
later in the same way, and for those "before" is the commit just before their rule. Thirteen of them all are now in `workload/more`.

| shape | what does it | before | after |
| --- | --- | --- | --- |
| a readmission for the same cause, within 30 days of discharge | a band among the matches | 12,467 | 2,447 |
| the same at the same hospital (products: 10,947 and 2,589) | the same | 4,471 | 1,557 |
| an early refill of the same drug | an extreme among the matches | 3,306 | 341 |
| a death within 30 days, on the raw `patients` | a sort of the projection | 2,907 | 944 |
| visits before the year of birth, counted | the same, with `MAKE_DATE` shown to be safe | 17,576 | 1,475 |
| the number of supplies that hold an admission, in bands | the same | 8,207 | 1,391 |
| visits during a supply, counted by drug | the same, with the targets in the projection | 3,425 | 2,049 |
| visits by the race in their own hospital's `patients` row | a fold by kind | 2,763 | 536 |
| the mean age at a visit, likewise | the same | 4,993 | 1,739 |
| visits by age and sex, with `patients` grouped by patient and hospital | lookups, from the projection | 4,420 | 901 |
| the median stay by sex, likewise | the same | 3,041 | 536 |
| a recurrence of the same one of four diagnoses | the list is passed through the equality | 1,822 | 417 |
| a self-join on `rn + 1` | `LEAD` | 29,130 | 161 |
| the setting of the first visit after each discharge | lookups for a join with one match | 16,407 | 5,887 |
| the first diagnosis with a fill in its next 30 days, and that fill | picks in turn | 20,070 | 301 |
| the first event in a period, with that period's end | the same | 14,308 | 324 |
| the first visit, with its own hospital's `patients` row | the same | 17,846 | 603 |
| the first of an event, a death and the end of follow-up, as a union | the first of each branch, compared | 11,758 | 382 |
| the first diagnosis, left-joined to its fills | the same | 24,916 | 291 |
| the different drugs that cover an admission | stretches that are cut not to overlap | 21,375 | 2,752 |
| ten visits within a year | steps from row to row | 3,773 | 1,137 |
| frequent attenders of one year, in the next | a neighbouring period, and at most one match | 22,340 | 327 |
| the longest stay of the year before each admission | a sliding extreme | 31,410 | 7,839 |
| the charges of the 90 days after a discharge | a difference of two ranges | 55,210 | 15,763 |
| episodes of each of three diagnoses | runs within a class | 7,649 | 4,264 |

## The rules on top of 0.1.0

0.1.0 was released without these rules. Adding them alone took the weighted mean of all `workload/` from 1,690 to 1,250, and its p95 from 9,186 to 4,616.

| rule | query | `e31de846` | with the rules |
| --- | --- | --- | --- |
| a neighbour by its number | `next_by_row_number` | 29,170 | 191 |
| a neighbouring period | `year_to_year` | 22,322 | 160 |
| the first pair | `first_pair_index` | 20,073 | 311 |
| the first of each branch | `first_left_join`; `first_outcome_or_death`; `first_of_either` | 24,932; 11,770; 10,405 | 311; 368; 158 |
| stretches that do not overlap | `drugs_on_admission` | 24,493 | 2,776 |
| a sort of the projection | `overlapping_pairs`; `active_fills_on_admission`; `mortality_exists` | 13,461; 8,206; 2,935 | 1,641; 1,426; 978 |
| equalities pass through rules | `early_refill_same_drug`; `same_hospital_readmission` | 3,306; 4,585 | 294; 2,308 |
| a fold by kind | `same_hospital_join`; `mean_age_at_visit_raw` | 2,794; 5,020 | 655; 1,920 |
| runs within a class | `episodes_of_care`; `treatment_episodes` | 7,708; 623 | 4,680; 215 |
| bounds through `FLOOR` and `LEAST` | `kaplan_meier`; `life_table_dx309` | 692; 524 | 343; 340 |
| a window across keys moves back | `high_cost_persistence` | 130,953 | 47,972 |

One query got dearer, `next_drug_after_861`, from 388 to 550, until the counting sort came. Three of 0.1.0's fixes had to be made again in the new code:
a running count must know its direction (W10), what can fail is worked out only in the rows that reach it (W14), and bounds are exact fractions (W3).
One rule was wrong ([W1162](bugs/W1162-a-neighbour-on-either-side.md)), so `judge random --class shapes` now draws from a grammar of each rule's shape and its near misses.

## An equality makes a longer key

A lookup with equalities could be sorted by them only if nothing else was left but a window of days. With any other predicate beside
them, each rule saw a shape that it did not know. But sorted by the equal values, the rows are again a timeline. So the rules now pass
equalities through to the folds that they make, and all those folds share one sort. If a row's value as a source is not the one that
it looks for as a target, it is there twice, side by side, so that the stable sort keeps the order of keys and dates.

We thought of a third access path, in which a whole plan would stay in the sorted order. It would save only the moves back, a tenth to a fifth.

## Few kinds need no sort

A join on the patient and the hospital counted its matches with a scan for each of 18 hospitals, each of which brought 27 bits to every row.
Now those go only to blocks of 16 rows, where each row selects its own. For a count that takes 266 gates, where the scans took 1,405 and
a counting sort 1,300. For a sum of 10 bits it takes 735, and from about 20 bits on the sort is cheaper.

## One match

A table that is joined on all the keys that it is grouped by has one match at most. Its columns become lookups, so that no pair is left for a
median or a group to list. We tried that for every such join. It lost only where a key has a few groups, such as three drugs (686 against 155),
which are cheaper to pick one by one. The grouping itself had been done on the whole timeline, at 1,130 gates, since only flags could leave
a projection. Now a whole value can, at 13 gates a bit, where that costs less.

## A small table against the timeline

A range on a patient's date of death needs both sides in one order, and we still do not assume that hospitals agree. But the targets are in
order already. So only the projection is sorted, with the first row of each block of eight, which takes its block's dates along: a
fifth of the rows. Those first rows keep their order, so their loads travel as differences and are added up by a running XOR, for nothing.

| rows of a block | rows sorted, for 9 million sources | gates a row for a fold of `w` bits, on paper |
| --- | --- | --- |
| 1 | all | 2,900 + 9 `w` |
| 8 | 25% | 710 + 9 `w` |
| 16 | 18% | 705 + 14 `w` |

The same order serves the other way round, where the targets are few: each block then takes its rows' running totals along.

## The first pair

`ROW_NUMBER() = 1` over a join listed every pair and sorted them. But the leading keys of the order that read one row have the values of
the first such row that has any match, which is a pick. With those fixed, a window between two rows is a window around an index date.

A union whose branches can hold the same row, and a left join, cannot be laid side by side in the timeline. Each branch then has a first
row of its own, which belongs to the key, and those are compared.

## Small things that mattered

- A count that was capped lost its cap in any rule that split it, and then merged the timeline with itself (3,760 gates a row in one query).
- A join to a grouped table on all its keys still counted its matches in 27 bits. Totals of those by year cost 2,200.
- A left join under `GROUP BY` asked `(a AND b) OR (a AND NOT b)`, and paid for `b`.
- A sort was chosen only if it cost half as much as "scans", even where the rules for those had led to a sort of their own.
- Whether a row has a match was asked beside the count of its matches. Always letting the count tell cost 200 more in a join by
  `encounter_id`, and saved 900 in another, so both are costed.
- The number of an episode was worked out in 27 bits, only to see where it changes. It changes where something is added to it.

## What we weighed and did not build

- **A cheaper listing of pairs within the timeline.** With room for half as many pairs again as rows, repeating one side and fetching the
  other cost 9,000 to 22,000 on paper, against 17,700 and 30,100 counted today. The groups above them would sort as before.
- **Assuming one match, with little room for the rest.** A join to `patients` on the hospital would cost about 1,800 whatever its conditions. But a
  query that is answered today could then fail on data with many repeated rows.
- **A cheaper sort by `encounter_id`.** One patient may own every row, so a sort within keys is a whole sort. A hash would need more bits
  than the id and the row's number have together. Only an order that is stored at night gets past that.
- **A cheaper band for the days after a discharge.** A binary search within each block sends fewer bits, but takes three times the products.
- **Buckets of 32 days for that band,** which need no division. That saves 160 gates, and the two flags for bands inside a bucket take 50 back: 8% in all.
- **A merge of blocks for counts in a sliding window.** On paper 2,100 gates with a shuffle, against 3,700 without one, so no time is gained.

## What still costs thousands

| shape | gates a row | why |
| --- | --- | --- |
| a join on `encounter_id`, or a `DISTINCT` by it | 3,000 to 5,700 | one sort by 41 bits, and counts of matches that may be 24 bits wide |
| a count or a sum in a window of days around each of many visits | 3,800 to 6,000 | a merge |
| a transfer within a day of discharge; the exact days to the next visit | 6,700 to 8,100 | each row is sorted as a source and as a target |
| the number of visits, or their charges, in a window after each discharge | 13,000 to 16,000 | two such sorts |
| visits counted by their age and by the sex in their own hospital's `patients` row | 10,300 | the pairs are listed |
| groups by wide columns of both rows; a subquery that reads both | 16,000 to 46,000 | the pairs are listed |
