# Conditions between two rows

## The problem

We wrote 38 queries of the kinds that analysts had used, each with a condition between two rows other than a plain window of days.
Seventeen cost more than 3,200 gates a row. The table has some of those, and some from `workload/`. Figures are for 75 million rows, under the default policy.

| shape | what does it | before | after |
| --- | --- | --- | --- |
| a band of age at the visit, on the raw `patients` | band | 1,031 | 188 |
| five such bands, by sex, after a window between two tables | band | 1,830 | 692 |
| decades of age at the visit | band, for each value of the key | 18,321 | 2,362 |
| a stay within 30 days of discharge | band | 1,217 | 664 |
| the same, with `encounter_id <>` | band | 45,416 | 2,544 |
| a visit within 30 days of any earlier discharge | band | 11,265 | 911 |
| 335 to 395 days later | band | 1,531 | 495 |
| the next visit after discharge, tested against 7 and 30 days | as `EXISTS` | 15,403 | 1,522 |
| the first row, with ties broken by a 40-bit id | tournament | 419 | 186 |
| `date - LAG(date + supply) > 30`, ties broken by the supply | skipped peers | 1,599 | 43 |
| eras, with a day's fills in the order of their ends | skipped peers | 2,632 | 94 |
| any two different drugs at once | a lookup for each bit | 6,498 | 249 |
| first fills of three drugs against six first diagnoses | a pick for each code | 40,903 | 812 |
| a window of one year | a table of four years | 258 | 129 |
| death within 30 days, on the raw `patients` | one sort | 5,680 | 2,900 |
| fills during a stay, counted | a difference, and one sort | 19,762 | 3,321 |
| a period's start and end on its events | an extreme, and one sort | 28,075 | 3,832 |

## Bands

A value of the source must lie in a band of fixed width that the target places. With buckets as wide as the band, the greatest source of
one bucket and the least of the next decide. That was already how a window after a discharge worked, with a scan of every row for each of
37 classes. Now rows are compared in pairs within blocks of up to 32, and only the blocks are scanned. One operator replaces that one
and the far windows' classes, and takes ages and offsets of the source too.

- **There is a floor.** A stay can last 1,023 days, so a target may ask about any of 35 buckets, of 10 bits each. Choosing among secret
  bits takes a product for each. Bytes fell by half, but products only from 2,100 to 1,400. Writing to the table and reading from it are products of
  matrices, so Winograd's pairing of terms halves them: 1,060, for 7 more gates. A secondary index by the day of discharge is the way past that.
- **Division was a fifth of it.** Multiplying by a reciprocal is shallow, but dividing bit by bit gives the remainder too, in half the gates.
- **Dropping the values that no band covers** saved 15% for one band of age. But each band then had a table of its own, and 34 bands no longer
  fitted in a plan. It is now done only where it drops three quarters.
- **A death within 30 days** has 943 buckets: on paper 19,000 products a row. A sort takes 3,600. We again declined to assume that hospitals
  report at most two dates.

## Tournaments

The first row in an order was found by a scan for the greatest key, at ten gates a bit, of which the way down brought whole keys to every row.
In a tournament only the outcomes come down: three gates a bit. Each block has two candidates, since two of its segments may go on outside it.
The same marks the row with a key's least value, which can be done in a projection, with one bit moved back.

## Peers

`LAG` with a wide tie-breaker needs each day in order, which is a sort. But most tests of it have one outcome for any neighbour of the same day:
a fill cannot begin 30 days after the end of one that began with it. Ranges prove that. Then only the first and the last row of a day matter,
and the others may see themselves. Where the outcome does depend on the peer (`date - LAG(discharge) BETWEEN 0 AND 30`), it still sorts.

A duplicate is a peer of its twin, so a `DISTINCT` below such a window can go too. That took `readmission_with_transfers` from 2,276 gates and
4,000 rounds to 457 and 580. It holds for `LAG` or for `LEAD`, but not for both at once: each twin would then be dropped for the other.

## A wrong answer

Picking each of a key's few rows at first dropped the source's other conditions. Our own test had no such condition. An unseen query on
hostile data, and the random queries, both found it before it was merged.

## What still costs thousands

| shape | gates a row | why |
| --- | --- | --- |
| the exact days from discharge to the next visit | 6,200 | each row is sorted as a source and as a target |
| the number of pairs within 30 days | 3,800 | a merge; up to 15 days are stepped through |
| pairs of hospitals for transfers, with distinct encounters | 46,000 | groups from both rows, and a wide distinct count |
| the mean days of overlap between two supplies | 6,400 | a sum over pairs of the lesser end |
| the first event in a period, with that period's columns | 14,000 | periods may overlap, so the pairs are listed |
| an age and a date of death, both against one visit | 4,900 | a scan for each year |
