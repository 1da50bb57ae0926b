# A policy of four rules

**The problem.** The policy aimed to hide exactly what rests on a few patients, in any SQL. It had 80 bugs, about half of them for hiding too much, and large rows still vanished ([W1020](bugs/W1020-a-small-cell-drops-its-large-row.md)).
It knew *rows* and *cells*, had each operator twice, and had more code for each way in which the two meet. Its counts were over a third of all gates, and self-service refused 46 of 311 queries.

**The design.** There is one kind of relation. Each row and column has a set of *supports*: a patient, a count between two bounds, or a total that is the same for all rows. There are three operations on them:
unite the sets (within a row), combine over many rows, and decide. A row's own supports are kept apart from those of others, and only they can leave it out.

| option | outcome |
| --- | --- |
| count only at the lowest aggregate, and take the greatest above it | No. A group by `encounter_id` has one patient, so every mean of visits would be masked. Groups by a key of over 4,096 values keep one witness each |
| a witness for every group, as before | It takes a sort. Without, `standardised_inpatient_mortality` went from 20,507 gates a row to 8,069, and `observed_expected_stay` from 18,148 to 8,550 |
| count the patients of every window | Not where the frame has the row itself, whose own are enough: `high_cost_persistence` from 130,953 to 59,646, `spending_deciles` from 10,664 to 6,344 |
| join small groups back to their rows to count them, as before | Replaced by a second aggregate on the coarser keys: `provider_panels` from 12,374 to 3,006. It does not apply after a filter or to a window, so those are masked more often |
| a sketch of patients in 32 buckets, which joins can fold | Not built. It counts from below, so with many groups one would always be in doubt ([W1](bugs/W1-suppression-hides-large-groups.md)) |
| check each `HAVING` on a copy of its input | Only under a window or an inner `LIMIT`. Elsewhere the doubtful row stays, and fails the query at the end |
| put a row with a masked sort key where a NULL goes | No: that is a wrong order |
| blank small cells at once, so that nothing above can leak | No. A `LIMIT` needs their true places |

Gates are counted by `costs --guarded` at 75 million rows, with the planner of e31de846, on `workload/` and the fourth and fifth sets of first sight in ed4d51c.
The mean went from 1,993 to 1,632, against 1,222 with no policy. With the later planner it is 917 against 839. [X1021](bugs/X1021-some-counts-of-patients-are-dear.md) has what is left.

**Side by side.** Commit aa8e3eb0 has both policies, and its tests run both on each query if `POLICY_LOG` names a file. On 326 queries of the workloads and 100,000 of the analysts' encounters, self-service answered 27 more, and the rest alike.
A study showed less in three: two survival curves and an empty band. The policy had not seen that an index date is fixed by its patient, or that a calendar matches once.
On 2,185 queries of the old tests, most of them attacks, it failed 81 that had been answered and masked more in 19. On 3,714 generated ones it failed 245, masked more in 17, answered 158 that had failed, and showed more in 11.
The first runs found three cases in which the new one showed more, all mended: a constant in a union of cells lent its patients to another input's small cell;
and where a study sees no zeros, one patient could empty a group by `EXCEPT`, and a window's masks showed the partition of a small cell. What it still shows beyond the old:

1. A row of constants, or of an aggregate without keys, stays with its cells masked. The old one left it out after a union or an outer join with personal rows.
2. Queries that failed as "cannot tell" are answered where the row's own patients are enough, with the doubtful cells masked.
3. In self-service, a window over a union with groups of a few is masked, as it is with none. It failed the query.
4. Under a study, a public table can be read by itself.
5. A maximum, or a key, that does not read a small column is shown though that column has split its inner groups.
6. Where a study sees no zeros, a key that comes from a few matches of an outer join fails the query, and so differs from no match. Its group was left out, however large.

**The judge** (`judge/tests/policy/oracle.rs`) works out the masks from PostgreSQL's rows, for one aggregate and one step above it. It agreed on 1,000 queries under a study and 1,000 in self-service (`POLICY_SEED=1000 POLICY_QUERIES=1000`).

## What self-service takes now, and why that is no more

By weight, `costs --self-service` refuses 5, 12, 3, 3 and 10% of the five sets of first sight, where it refused 13, 17, 15, 10 and 20%. Those sets were in view.

All was already open to subtraction: for any condition, "women, or this one man" less "women". The question for each is whether it is cheaper, or shows something by accident.

| | argument |
| --- | --- |
| any key | A fine key is several coarse ones: a date was a year and a day, and a code its letters. Each shown key still has 11 patients |
| percentiles | The value is some patient's, but with 11 patients' share on each side nobody knows whose. To aim it takes two known groups of decoys, or a patient who has most of the rows, as unions can arrange. It pays the higher rate |
| scores | A sum of weighted conditions is a formula of filtered counts. Each term is now counted as such a cell would be ([S662](bugs/S662-a-chosen-value-is-added-through-a-default.md)) |
| lists | A group for each of 256 constants is 256 columns with a `FILTER`. Nothing may count the copies within a group. A listed number is no measure, and counts as a default |
| aggregates of cells | Each is a window over the whole group, and is masked as that is. A key that reads a cell makes it rest on all rows |

## The charge

**A wrong belief.** We took [63 bits a row](policy-attack.md) for the best attack. A better one needs no Bloom table: it packs the differences of two sums into one number, and uses `HAVING` and `LIMIT` so that each row of the result
holds one encounter. That cost 45 bits a row, or 11,600 rows a day. Widths never mattered to it, since a formula narrows them at will.

So self-service now pays three times for each bit that a formula, a sum, a percentile or a key can fill. We first took twice. But a row's place in a hidden order can tell its date and hospital, and a filter its diagnosis, which leaves 21 bits.
That attack got about 22,000 rows a day at the old charge, 11,900 at twice, and gets 7,940 now (`a_day_s_budget_takes_out_fewer_than_8000_rows`).
A count pays once, since its upper bits take many patients. One that has passed any later step, or a hidden order, pays the full rate, since those can pick it from a table of counts. Padding, and the keys of a complete list of groups, carry nothing and are free.
Each further column that an attacker fixes by `WHERE` is free under any charge, so the true bound is in bits: a third of the budget.

## What an attack on this found

These are mended, and are in `judge/tests/policy/routine.rs`. Any choice among small numbers passed for a score, though only added terms were counted, and a term had no complement.
A list repeated one patient's row as often as their value, so that one count told it. A median of a self-join was the value of the patient with the most rows. And a column of no bits was charged for fewer states than it has.
A second round found more. A listed date, and the lesser of two scores, were weights. `COALESCE` put one patient between two groups, as the median. A `GROUP BY` over united cells told a few from none. And a page bisected a cell that was masked for its complement.

**What stays.** A percentile is by rows, and is checked by patients. In a group of 22 or more, one patient who has most of the rows is the median. To count the patients on each side would take a second pass.
