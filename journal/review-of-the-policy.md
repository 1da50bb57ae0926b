# A review of the policy of four rules

The reviewer was a model that had written none of it. [policy-rules](policy-rules.md) has what was found in scores, lists, percentiles and the charge, and mended.

**Method.** Besides reading, 557 queries with suppression were run under the old policy and the new, on three sets of data: the tests', one in which nobody is the victim, and one in which he has another area.
Most came from the tests, and 75 were new attacks. A query is suspect if its outcome differs between sets only under the new policy. Self-service ran them all. A study ran about 250, and one that sees no zeros about 370.

| what differs only now | verdict |
| --- | --- |
| `IN` a filtered union of cells fails, or not, by a small cell's value | a leak, mended: [S1235](bugs/S1235-an-error-told-a-small-cell.md) |
| a median is the value of a patient who has most of the rows | a true widening, which the policy's page states |
| a filtered count for each constant of a list steps at one patient's value | subtraction, in one query. An old test of this passes only since its list has 999 rows |
| a score or an aggregate of cells is masked for a few, and shown for none | as a complement always was |
| where a study sees no zeros, a few matches fail a query that none would not | a true widening, for full joins and for unions of inner joins too |

No other difference was seen. The changed tests hide what they hid before, or expect an error in its place. Several now accept a masked cell or an error where a large cell was shown.

**The budget.** The best attack gets 58,000 rows a day, and not 8,000: [S1234](bugs/S1234-a-bitmap-takes-out-more-rows.md).

**What failed.** Weights by floats, negative numbers, stored truth values, products, `ABS` and division; listed numbers as weights or defaults; identifiers as keys or under a percentile;
and, after the mends, listed dates through a key or a subquery, and a median of a union of unlike columns.
