# ATLAS's definitions, with observation periods that overlap

**The problem.** A definition becomes SQL, so that the policy and the planner apply unchanged (ed4d51c has why). But Circe tries an event once in each observation period that it lies in, and a patient of two hospitals has several.
No scan can list those pairs, and self-service refuses a join that lists pairs under a bound.

| option | |
| --- | --- |
| assume that none overlap, and count overlaps afterwards (ed4d51c) | Self-service does not tell none from a few, so the answer could be wrong with only a note |
| a fixed number of layers of disjoint periods | Any bound can be passed, and self-service allows no error that one patient could raise |
| a lower and an upper count, and an error if they differ | Exact or an error, but at full size they would nearly always differ |
| a few candidate periods for each event, each found by a scan of a packed key | 270 gates a row for each, before its start is carried. It cannot find a period that must end *early* |
| **ask whether some period passes, one end of the period at a time** | Chosen, for the attrition |
| work out each event's thresholds by scans, and list the pairs last | Chosen for the rest, and for the cohort's ends where the longest period is not known to be the best |

A window is cut at the event. Each half then asks that the period begin, or end, before or after some day. Tests of one kind are nested, so "some period passes A and B" is "some passes A, and some passes B".
What is left has at most four tests, and for those a period serves one span of days (`atlas/src/any_period.rs`). A washout takes one more running maximum: 30 gates a stored row.
A rule that forbids records *after* the event needs the last record before each period's end, and that sorts: 150 bytes a row.

The attrition counts people, and not events. Circe counts an event once for each period, which would take a sort for every definition.

## What Circe does that nobody meant

Nested criteria are joined by the record's id. So a record in two periods, or with two rows of `person`, is counted twice in `HAVING COUNT(index_id) = 1`, and is dropped. ed4d51c did not copy that, and its generator avoided it.
We copy it, since the promise is Circe's answer. It takes the number of periods that hold a day, up to a few: each layer is the part of each period that an earlier one covers too.

The judge found two mistakes in the first 400 definitions, both in that part: "at most" is an outer join, which multiplies once more; and `--disjoint-periods` had also taken `person` to have one row.

## Ties

Circe's script is judged with its open orders completed by ours (`judge/src/omop/cohorts/circe.py`). So the generator may draw limits on data with ties, which it could not before.

## Costs

Bytes a row for the attrition of the 30 definitions in `bench/atlas` and `presets/omop/cohorts`, in self-service at 75 million rows. They were written for ed4d51c. Sets have from 30 to some 5,000 concepts.

| | median | p95 |
| --- | --- | --- |
| on the whole timeline | 224 | 631 |
| with stored sets, cuckoo hashing, and a set's complement shared | 16.0 | 148 |
| hashing and displacing | 11.7 | 151 |

The eight stored sets were not counted by themselves. With them and other changes of the same day, a night went from 29,700 gates a row to 47,600.

Not done, and what each would gain:

- A stored flag on each period that ends later than all before it. The period's end would be a carry, and not a running maximum: about 1.7 bytes off every definition.
- "365 days of observation before" each of many events is a merge of the set: 70 to 180 bytes. It is half of the p95.
- A rule that drops fewer than 11 people is masked in self-service, even where it drops nobody. That is the policy's rule on complements, and asking each step by itself would only get round it.

## Achilles

Its 293 analyses, as a port of SqlRender writes them for PostgreSQL and with temporary tables as CTEs, were run from outside the project on 20 synthetic patients (`judge omop`). 287 equal PostgreSQL.
Five differ, and keep the first ten of rows that can tie. One is refused as too long. Under a study with suppression, 15 of the 287 are withheld at that size. QueryLibrary was not run.
