# A new user's first hour

## The problem

A model tried release 0.3.0 as a new user would. The engine gave no wrong number, and the user still got stuck. Three short answers took 72% of a day's budget, strata masked every count in the console, messages named the wrong cause, and founding a network took 40 commands and left out the steward.
The policy was not to be widened, nor the budget raised.

## The budget

A result is charged for its room, since its true length is secret. The expensive ordinary answers all had room for keys that never occur: months up to 2069, or any seven bytes as a code.

All figures are counted by `explain`, with 100,000 encounters.

| question | before | after | by which change |
| --- | --- | --- | --- |
| months since 2025 | 10,263 | 5,043 | a third of the periods, and a bit for each key |
| all months | 18,243 | 8,963 | the same |
| hospitals by year | 27,363 | 13,443 | the same |
| the codes of one group, with counts | 16,257 for 86 rows | 6,429 for 34 | a fifth of the query's budget |
| the codes after `LIKE 'E04%'` | 16,248 for 95 rows | 6,537 for 66 | the same. Without the free prefix it would be 38 rows |
| the mean of the 91 self-service queries of `queries`, `analysts` and `held-out-6` | 3,313 | 2,191 | all |

Nine of those 91 changed. None had more rows than its new room at this size, and two were not run, since the day's budget had ended.
The thirty questions of `judge/tests/policy/first_day.sql` fit in a day. We wrote them ourselves, and the rule for `HAVING` was added because they first came to 66,680 bits.

**Why no lower charge gives an attacker more.** Each is the price of queries that were allowed before and tell at least as much.

1. *Less room* only removes rows. The flag for too many rows existed, and is the one flag that all faults share.
2. *A bit for each key.* A result with r rows, out of D possible keys and in an order that its contents give, costs 3D bits and its r rows' cells. That is what two queries cost before: one for the keys alone, and one for the cells of just those r keys. A test compares the two prices.
3. *A constant bit is free.* `SUBSTRING(dx_code FROM 4)` always cost as little, and the text gives the prefix. A bit counts as constant only if the circuit's wire is.

The tests of the best known attacks are unchanged, and pass.

| option | why not |
| --- | --- |
| charge a set of keys by its entropy, about log(D/r) bits a key | It keeps the bound of 22,000 chosen bits, but we found no earlier query that was as cheap for sparse keys. It would have raised what an attack gets. |
| charge counts by the entropy of numbers with a bounded sum | A count already pays a third of the rate because its upper bits are hard to use. That would have counted the same slack twice. |
| give back the bits of unused rows | The parties would learn the length. |
| room for dates up to today | Plans would depend on a clock, for a gain of 2.2 times where a third gives 2. |

**A wrong guess.** We first took a key for a period of open range if the policy's own bounds were wide. But the planner finds ranges that the policy does not, as in `EXTRACT(YEAR FROM d) BETWEEN 2017 AND 2026`, and those answers lost two thirds of rows that they needed. Now any condition on the date alone that the policy does not understand counts as a bound.

**What stays.** A histogram of a stored number pays for its whole domain: 19,478 bits for lengths of stay up to 1,023. Nothing public tells it from a list of all 530 diagnosis groups, which fills its room. An answer of over 26 years of months, or of over about 35 codes, now needs a `LIMIT`.

**Showing the charge.** An offer says what is left of the budget. The client prints that and the charge before it confirms. Both numbers are the researcher's own, follow from public sizes, and were in `explain` already. The client takes the least of the three parties' figures, so one party can only make it look too low.

## Messages

All faults still share one flag. Its message is chosen at planning, from three public facts: whether a table has no padded row, whether the answer has groups, and whether the query has an exclusion. No flag was added.
The ways in which a saved table's model can fail are left out of the message of a query with groups. They come back with suppression, where a small group no longer fails the query.

## Strata

The console asked for steps and strata in one `UNION ALL`. The policy rightly took each step for a subtotal of the strata, and masked it. They are now two queries, which a researcher could always have written. The second is asked whatever became of the first, so the parties learn nothing from its coming.
The cohort is computed twice. The page still warns if the strata and their total differ by fewer than 11.

## Founding

| step | before | after |
| --- | --- | --- |
| entries | 3 | 3 |
| drafting, reading, signing, verifying | 8 | 3: the drafter signs, and `sign` asks at a terminal |
| settings, lists and nodes | 15 | 3: `party start` |
| three members | 15 | 6: `party start` certifies them |

No command reads two people's keys. A drafter signs unasked only a first file, since `--replaces` would bring in terms that they did not type.
Invitations would have saved two commands, but need a registrar, with which a thief of a coordinator's settings can pose as any member. Having each party draft the same file would have needed a way to merge signatures.

## `MODE`, `ARG_MIN` and `ARG_MAX`

They first took the `FIRST_VALUE` of an ordered window. The policy counts that as one patient's value, so it masked the mode of any number of patients. Now each is the least value among the rows whose measure equals the group's best. That needs no order, and the patients who give the value are those who are counted.

## A window around a saved cohort's day

A test for a match in a band took one merge for each end of the band, even where the left side was unique on the keys. One merge can carry that row to all its candidates.
With 64,896 stored rows, the admissions of a matched cohort of 2,048 rows fell from 27.2 MB to 10.5 MB (counted). No query of `held-out-5`, `held-out-6` or `held-out-7` changed.
To compute the unmatched cohort again takes 7.5 MB, which is still less than to merge its shares. So a cheap cohort is still computed again.

## A newcomer's trial

A model that had read only the manual founded a network of three hospitals with 19 commands, and asked 30 questions of its own in self-service, on 100,000 encounters.
25 were answered at the first try, and 3 by following the message. The other two asked for a minimum and for a count of 8 patients. 28,529 of the day's 65,536 bits were left, and every value equalled its own calculation.
It found that an example of the manual divided the charges of all visits by the days of the stays alone, which is corrected. The advice to add a `LIMIT` is also given where that saves nothing.
