# A hospital sees its own totals, and who asked

**Problem.** After months of updates, deletions and opt-outs, a hospital knew only its padded counts. It could not tell that a deletion had matched nothing, or that a column had come in empty. Nor could it see who had asked about its patients.

| option | |
| --- | --- |
| add up tallies on the hospital's machine | no new disclosure, but blind to what corrections matched, which is the point |
| give each hospital a researcher's key | small counts are masked, and it could ask about all other hospitals |
| a service of its own, as in ed4d51c | a second way to run a query |
| **the ordinary query service, with one fixed text for each table** | chosen. Admission, quota, audit log, restarts and switches are those of any query |

The parties compare the text to the letter. To accept any aggregate with the right filter would need an argument about errors, which a plan may raise before it filters. Counts and extremes raise none.

The audit log is opened to hospitals whole. Every query reads every hospital, so there is nothing to filter by.

**The price.** A hospital's key could only write before. Its thief can now delete one row and compare totals. [security.md](../docs/security.md#who-learns-what) says so.

**Left.** Tables without `hospital_id`, as OMOP's, have no totals. There is no count of distinct patients, and no count by year. Each table is one query, so two may be of different snapshots, which are printed. Studies that a hospital joins are not built.
