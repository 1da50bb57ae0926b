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
