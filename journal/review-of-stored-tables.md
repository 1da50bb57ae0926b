# A review of stored tables

A model that had not written them read the argument in crates/coordinator/README.md and its code, and attacked both. It found no wrong answer, no leak and no share that outlived a withdrawal.

| attack | outcome |
| --- | --- |
| each subquery of the judge's tests of policy, behaviour, numbers and old bugs, as a table with and without `max_rows` (a hook that was not kept) | over 900 equal. Three kinds of difference, below |
| the same for generated queries, with suppression and without a policy (`to_store_a_subquery_*`) | equal answers and masks wherever the stored form answered |
| all three parties' files replaced by another table's, then a restart | exit 3, and then the right answer |
| a withdrawal after the table's snapshot was released; its files put back from an old disk | deleted both times |
| `SET store_table` by hand, in self-service and with `--for-release` | refused |
| the same under a study, with `--detach` | **a bug**: it gave a ticket, whose `fetch` said "tampering detected", with exit 4. It is now refused |

The differences all fail closed, or are open in SQL too.

- A stored table fails on an error in a row or a column that the query does not read. PostgreSQL's `CREATE TABLE AS` fails there too.
- `LIMIT` without an order takes other rows.
- A count of `DISTINCT ON (sex)` rows is withheld when stored, and shown in place, where it has become a count of groups before the policy sees it.

Read and not run: a corrupt party's votes (the author's test has those), a takeover between the job and its vote, and collisions of the tree's digest.
Tables that were being made counted towards no quota of bytes. They now share `tables_mib`.
