# Extracts: a study costs by its cohort

## The problem

A researcher settles on a cohort, and asks dozens of questions about its patients. Each question read all 75 million rows, and computed a saved cohort again: 113 MB for 433 saved patients and 149 MB for 23,864, with 1.6 million stored rows.
On a matched cohort it also fitted the propensity model again. A Cox model on a join of two saved tables of 2,048 rows planned 41 GB.

## What each change gives by itself

All figures are counted, and none is timed. Gates are for each of the network's 75 million rows, by `costs --guarded`, before stored moves and caps. The extract has room for 750,000 rows.

| | before | after |
| --- | --- | --- |
| the 100 queries of `held-out-5`: mean gates | 953 | 21.9 |
| their median rounds | 174 | 133 |
| making an extract of two drugs' users, whose own query takes 2.5 | | 1,354 |
| the same with a diagnosis in the year before (52), and with a join by the visit (181) | | 1,397 and 1,525 |
| the same from a stored ranking of 65,536 rows, and from that ranking's SQL (4,176) | | 2,922 and 9,536 |

The median query takes a fortieth. **27 of the 100 miss the goal of a twentieth**, and the worst gains 3.6 times. Those that we looked at read only the small tables, or use a stored order. The network has projections and orders for them, and the extract has none.
The goal of 1,500 for the making holds for cohorts that scans find, and for no others.

With 64,896 stored rows, by `explain`:

| change | query | before | after |
| --- | --- | --- | --- |
| a side of a join stays known to be unique | a Cox model on a join of two saved tables | 41 GB | 93 MB, against 91 MB on one table |
| shares are read beside the network's rows | admissions of a matched cohort | the model again | 36 MB, against 7.5 MB for the unmatched one |

## Options

**What the policy sees.** As one more table of the schema, an extract would have hidden that its cohort rests on other patients: "everybody, if patient X has a diagnosis" would show that bit in every count.

| option | outcome |
| --- | --- |
| store each added column beside each row | Not built. It needs more planes and a second schema for each cohort. A count that is the same for all rows is a copy of the cohort's subtree, and each follow-up would compute that on the whole network. |
| refuse a cohort that needs added columns | It would have refused "above the average charge". |
| store one flag: whether any such count is small | Chosen, as for a model's rows. It is stricter than the definition written out, which can add up many small counts. So a cohort of the relatives of cases is withheld. |

**How a query names it.** A setting in the text could not have reached into saved tables, each of which has its own extract or none. So the extract is a definition in a `WITH`, and holds for its own text.
The client adds other definitions wherever their names occur. For an extract that would have let an alias restrict a query, so only `SET extract` adds it.

**Marking the rows.** A semi join for each table would have taken a compaction for each. One flag for each key takes nine gates, if the cohort's rows still lie in the timeline. So the making forgoes stored sets and projections.
Any other cohort is merged with the keys, for about 1,550 gates a row. No move back is needed, since a compaction of the timeline's rows restores their places.

**N is exact.** A saved table's room is rounded up to a power of two. Here that could have doubled every follow-up.

**A saved table beside other rows.** We meant never to compute one again. But a merge compares 64-bit tokens, and took 3,830 gates a row with a window of dates, where the cohort's SQL and the same join took 693.
So a table notes what its SQL cost for each row, and is written out if that is under 1,500 and it comes from a timeline that the query reads anyway. A question on a cheap cohort therefore still costs as much as without `max_rows`, unless it is asked under an extract.

Two ways to read such a table all the same were weighed on paper, and neither was built. Its columns could be stored in the timeline's own rows, which needs no merge, but takes 9 MB for each bit of its width at 75 million rows, whatever `max_rows` says.
Or it could be merged with the timeline of keys and moved from there. That takes 1,550 gates for each patient, and so 150 to 400 for each row, which is no less than the SQL of most cheap cohorts. Small networks have no such timeline.

**`REPAIR TABLES` stores nothing.** If it did, one table beyond the budget would roll back all the others. The next query stores what it needs, and `explain` says so.

## Wrong guesses, and what is left

- To keep a large cohort from counting at each use, we first made it a leaf of `Rel::fold`. Its callers rely on never meeting a shared relation, and the judge found two panics at once.
- A description of a query first left the semi join out. A refresh would then have missed a change of the schema that only the cohort reads.
- Under a policy all faults share one flag. An overflow is therefore one of several causes in its message.
- A saved table could be merged into the extract's timeline once, and then be joined by scans. Today each such join merges.
- The merge of a cohort could compare only the first row of each patient, now that their number has a bound.
- A large extract could have projections and stored orders of its own.
