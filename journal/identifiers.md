# Patients and keys that a program has changed

## The problem

A changed identifier matches nothing, and nothing said so: a patient stayed after "erased", or counted twice. Each round of tests found new spellings (S2302, W2306, S3680, S5350, S5351, S5352, S5361).
The checks were in three places, for numbers, for texts and for hashed values, and each saw one value at a time.

## One check of the column

`client/src/files/identifiers` sees every patient and key column, after its reader and before any hashing.

| option | what came of it |
| --- | --- |
| Refuse each integer above 2^53 that is an exact float | One true token in about 500 is one, so every large table would be refused. |
| Refuse a column whose long integers are all exact floats | It catches R. It misses a spreadsheet and SQL's casts, which keep 15 digits, and programs that write a float's shortest digits and then zeros. |
| **The same for three grids** | Chosen. The odds are the product of the grid's steps at the distinct values, and must pass a million. Two tokens of 19 digits suffice for floats and for 15 digits, and four for 17 digits. |

A sound column is refused less than three times in a million, and then `--exact-identifiers` passes it. Evidence carries over from one part of a folder to the next, since Spark may write one token a part.

Two wrong guesses:

- Every text key could have the patients' rule against `1234.00`. But ICD-9 has `250.00`, so a key's column may have it beside codes such as `401.9`.
- A line of a list that has a space or a `|` could be refused. But the NHS writes `943 476 5919`, and the manual `MÜLLER|ANNA|1980-02-29|F`. So only rising numbers count, or a delimiter that some lines lack.

No such check is complete. One rounded token, or a column that is rounded in part, passes.

## The count

So the hospital is told how many of a list's patients it had rows of. [The argument](../crates/ingest/README.md#the-count-of-an-opt-out-list) is beside the circuit.

| option | why not |
| --- | --- |
| Count before the merge, as the check of keys does | The list would wait for a job that grows with the hospital's batches, and a count could exist for a list that never goes in: a trial run. |
| Count in the old timeline | The list's entry erases that at once. It has all hospitals' rows, and under OMOP none says whose it is. |
| Count when the client asks | The rewrite erases the rows within seconds, so a client that was cut off could never learn the count. |
| Count in the rewrite, which matches the same rows | A rewrite may come a week later and in several jobs, whose counts of distinct patients cannot be added. |
| **One job after the entry, before the rewrite** | Chosen. The proposer starts it unasked, and the shares stay in the catalog. |

Batches of one schema are laid end to end before any gate, so the plan has only routes for each batch. That of 1,100 nights in ten tables takes 19 MB, and past 32,768 datasets there is no count.
Deletions are not applied first, which would take a sort for each kind of key. So a patient whose rows were all deleted still counts.

## The last guard of a refresh

A table of under half its former padded size is refused unless `--rows` states its count. A bare switch would end up in the nightly job, and guard nothing. A count holds for one export only.
Each table is compared with the oldest live batch that has rows of it, since a first load may come table by table. The sum of all live batches would not do, since it counts updated rows again.
