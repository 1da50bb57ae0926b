# ATLAS's definitions, and OHDSI's SQL

**The problem.** Circe's script for a definition joins temporary tables on event numbers. Folded into one statement, such scripts cost 30,000 gates a row.

**The choice.** A definition becomes SQL, and not a plan of its own. The policy, the audit log, saved tables and every rule of the planner then apply unchanged, and a steward can read it.

The first translation was plain, and equal to Circe's on the first 37 random definitions. But half of six realistic ones sorted. Gates a row, at 75 million rows:

| what was tried | gates | kept |
| --- | --- | --- |
| an event's period end as `MAX(end)` of the periods begun | 179 | yes. It is exact if periods do not overlap |
| as `ORDER BY start DESC LIMIT 1` | 3,745 | no: ties must be broken, which sorts |
| "during a stay" with the event's `period_start` and `period_end` as bounds | 6,204 | no |
| the same, with the stay's own period end folded into one bound on the event's day | 577 | yes |
| a window around the event, with both ends of the period as bounds | 3,516 | no: it is now two windows, before and after |
| eras by a running sum and `GROUP BY` | 259 | yes, for the cohort's own eras |
| eras by marking their first and last rows | 452 to 649 | no |
| the end of a drug era, looked up in those grouped eras | 10,963 in all | no: it sorts |
| the same from each exposure's reach and the next start | 1,502 in all | yes |

An id breaks ties only if something later reads more of an event than its day.

## Overlapping periods

The model forbids them, but two hospitals will send them. No scan can list an event once for each of its periods. Three of the first 300 random definitions differed from Circe, all with overlapping
periods and a nested criterion: Circe's script joins those by the record's id, and so counts each match once for each period. We do not copy that, and the generator no longer draws it.

| option | |
| --- | --- |
| ask first whether any overlap, and choose the plan by the answer (e3ea95b) | The parties see which plan runs, and so learn a bit of the data. That breaks promise 4 |
| always list the pairs | 12,000 to 30,000 gates a row, against 140 to 600 |
| list them on small networks only, which is a public fact | Tried. At 50,000 rows, 15 of 20 definitions with two to six criteria took 170,000 to 2,500,000 gates a row |
| exact scans for every criterion | An absence wants the period that began last, and a presence the one that began first. With both, the period is sought in a range on two sides, which is no scan |
| raise an error in the plan if an event has two periods | Self-service allows no error on a row |
| **exact scans where the longest period decides; else assume, and count the overlaps afterwards** | Chosen. 23 of the 30 definitions need no assumption. What is sent is the same whatever the count says |

## From 75 bytes a row to 25

The plans showed 143 gates a row for the end of the observation period and 350 to 480 for eras, all on the whole timeline, of which conditions are a seventh. The planner could not use the projection of
conditions, since the period's end and the record's end would have cost 200 gates each to move there. Nobody had counted storing the cohort, which was more again. Geometric means over the 30, in bytes a row:

| | attrition | a count of the cohort | saving it |
| --- | --- | --- | --- |
| e3ea95b | 41 | 75 | |
| a projection has the people and periods too; a period's end is carried from stored records (40 gates on the timeline, not 143) | 21.8 | 24.4 | 123 |
| counts of events and of people stay in the projection, and are not merged on the timeline; the cohort is stored there | 13.7 | 22.2 | 24.4 |

We had meant to store each row's period beside it. That would have saved the 143 and nothing else.

What it costs elsewhere: a night with `lean.sql` takes 18,100 gates a row and not 12,400. And a first-event cohort, which was stored in the projection of `person`, is counted by age and sex in 41 gates a row and not 5,
or 13 in blocks of 32. Storing it there cost 800 more, so it takes 20 such counts to lose without blocks. Measurements have no people in their projection: they are a quarter of the rows, and seldom the entry.

## Larger definitions

Forty definitions were drawn with the features and sizes of the PhenotypeLibrary's harder ones: up to 7 entry criteria, 10 rules and 48 criteria. Two shapes that are common there sorted, and now do not:

- A stay that may begin a day after the event. Each such day is asked by itself, since the event's day then follows from the stay's: 10,800 gates a row became 301.
- Two entry criteria on one table, whose union has a row twice. The events are now reduced to one for each day before the rules, which also asks each rule once and not for each criterion.

## OHDSI's own queries

Achilles's 293 analyses, as SqlRender writes them for PostgreSQL, were run from outside the project, with each script's temporary tables as CTEs, on 30 synthetic patients. At first 263 were right.

- 23 make text of a `double precision`. PostgreSQL writes the shortest decimal that reads back as the same double, so the circuit now rounds to 53 bits and tries 15, 16 and 17 digits (`float_text.rs`).
- 2 have `INTERVAL '1 MONTH - 1 day'`, and 1 has `CURRENT_DATE`. The client now writes its own date into the text before signing, so the parties' clocks play no part.
- 5 keep the first ten of rows that tie, so either answer is right.
- 1 names tables some 700 times, and is refused as too long.

Queries of our own in the same manner (`judge/tests/omop/characterisation.sql`) found three more classes: a varying number of months, dates without hyphens, and `'YYYYMMDD'`.
