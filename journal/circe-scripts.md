# OHDSI's scripts as scans

Circe numbers each person's events with `ROW_NUMBER`, works out each criterion in a table of its own, and joins these on the person and the number. Taken literally, every join sorts:
about 30,000 AND gates for each stored row. Three things made scans of it.

1. **A number is a row.** A join on the key and such a number pairs a row with itself, so the number is never computed.
2. **One match, checked.** An event joins its observation period, and itself by its id. Nothing guarantees one match, and two hospitals' periods for a patient do overlap. Declaring
   it in the schema would give wrong answers when it is false. So the plan assumes it, computes in secret where it fails, and fails the query. At first the client then asked for the plan that sorts by itself.
   That showed the parties one bit about the cohort, so now the researcher must ask.
3. **Rules for what was left:** bounds that the period makes redundant, eras over branches that share rows, and small counts up to a date.

| AND gates for each stored row, to store the cohort | after 1 and 2 | after 3 |
| --- | --- | --- |
| all events of one kind | 5,443 | 618 |
| an incident event | 7,765 | 963 |
| new users | 7,769 | 2,125 |
| confirmed by a second diagnosis | 16,878 | 2,023 |
| twelve inclusion rules | 74,565 | 5,242 |
| any of 24 criteria | 98,909 | 8,141 |

`judge cohorts --scripts` runs Circe's script for random definitions, and compares the cohort with PostgreSQL's. Of about 250, none was wrong, and in the last runs 85 to 90% were
answered by scans. The rest sort. Those that we let finish were right, but took from 7 s to over a minute for 12 patients. On a real network of 200 synthetic patients, four scripts took 1.4 to 2.2 s each,
through `trefoil query` and `psql`, and gave PostgreSQL's counts. The PhenotypeLibrary itself has not been run.

**Left to do.** Overlapping periods send the whole script to the plan that sorts; merging the periods first would be another cohort than Circe's. Joins to `provider` and `care_site`,
and counts of distinct concepts, also sort.
