# Standing lists, and keys that match as in SQL

**The problem.** A list of patients reached only earlier batches and the tables of its own schema, and matched bytes. So a nightly export, a new table or a padded `CHAR(n)` kept a withdrawn patient in the answers (S2007, S2016, S2003).

## Which lists stand

| option | verdict |
| --- | --- |
| all lists, old ones too | It would erase rows that were acknowledged after a list. |
| old lists, for batches after the upgrade | A patient who had consented again, by being sent again, would silently lose later rows. |
| a new kind of batch, chosen by the client | An older client's list would not stand. |
| a mark in the entry that adds the list | Chosen. Old entries keep their meaning, and hospitals send their lists once more. |

The parties hear of a finalized format at different moments, so each cannot simply mark the entry by its own tally. The schema's record ends with the format, and a merge already names a record that all three must have worked out.

A standing list is a list whose turn is after all rows. The merge adds it to the new batches of its hospital, and the jobs for corrections do the rest.

**Costs.** A hospital with a list pays one more job in each merge, over its new rows only, and one rewrite and log entry for each batch. Its uploads wait while one of its lists is lost. None of this was timed.

## Keys

Trimming at the hospital would miss stored rows. Trimming in every merge would sort each batch again, and old timelines too. So keys are trimmed only where they are compared. A list of patients with a `CHAR(n)` key takes a sort where other types take two scans.

A patient column that 6f922d06 turned from `CHAR(n)` into `VARCHAR(n)` has kept its padding (S3182). Lists of patients ignore it in the whole column, and not only in the old rows.
A timeline does not say which rows are old, and a hospital that went on padding, so that its joins still work, would otherwise have had half of a patient erased.
The price is that two patients of such a column who differ only in trailing spaces withdraw together.

## When a list comes to name other rows

A new patient column, or better matching, made old timelines and rewrites disagree with a merge anew (W3060, S3062). Each list could have kept the reach that it had at first, but withdrawn patients would then stay in the answers until their hospital acted.
Instead that entry merges the hospitals with such lists again and is marked, and the batches are rewritten again. It can cost as much as a first load, needs those hospitals' raw batches, and gives kept snapshots a new number.
