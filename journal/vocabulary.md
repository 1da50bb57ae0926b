# The vocabulary, and what a concept set costs

**The problem.** OMOP's vocabulary has 6 million concepts and 70 million rows of ancestry. As `INSERT` text in the schema, 100,000 concepts took 3.8 GB to read.

## Where the rows are

The design is that of ed4d51c, whose journal weighs a field of the network file and a hash of the rows. A line of the schema names an SQLite file by its hash, so a new vocabulary is a change of schema and no stored format changed.
SQLite only finds rows. Our own rules for constants evaluate, since SQLite's `LIKE`, division and overflow are not PostgreSQL's. What is new:

| | |
| --- | --- |
| the planner is in a child process | The schema carries the path of a file that its coordinator has hashed. The trait behind which the file hid is gone |
| a client's copy | It is hashed once. Its time of change is then set to zero, and a file with any other is hashed again |
| the proxy's `describe` | It reads no vocabulary. Whether an answer has marks must then follow from the tree before the vocabulary is read, on both sides |
| names that the client looks up | They are a variant of a column's encoding, so stored layouts keep their form. Where the codes can be listed the parties filter by them, and a `LIMIT` meets no unknown one |
| its files | They go through the uploader's strict reader. The CSV library had let an open quote swallow rows |

On `trefoil synth --omop 300 --concepts 6000000`, with 6,000,016 concepts and 74,062,900 rows of ancestry, in the profile `quick` on a machine with three times more work than cores:

| | |
| --- | --- |
| building it | 357 s of processor time, 570 MB of memory; the file has 5.1 GB |
| a query that counts the valid descendants of a concept, on three parties: 581; 8,593; 34,927 | 0.12; 0.39; 0.87 s |
| `explain` of a count of the conditions in those sets | 0.28; 0.73; 1.66 s, in at most 292 MB |

## A set of scattered ids

Bytes for each of 75 million rows to count the conditions in a set of random ids, on the stored set of conditions. The first row was counted on the whole timeline, and is divided by 6.3.

| ids | 30 | 100 | 300 | 1,000 | 3,000 | 10,000 | 30,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cuckoo hashing, as in ed4d51c (76e1c960) | 2.6 | 4.6 | 7.0 | 7.3 | 13.1 | 19.4 | 27.4 |
| **hashing and displacing** | 1.8 | 2.4 | 3.1 | 5.7 | 8.3 | 10.8 | 19.1 |

Cuckoo hashing reads and compares the id in each of three or four tables. One table of displacements makes the hash perfect, so the id is compared once. Sets on one column no longer share decoders:
one definition with three drug sets went from 34.8 to 37.0. Fewer gates are to be had by squarer tables, but each row of a table is a product to prove, and the cost model weighs those like bits.

**A wrong guess.** With hashing the definitions first got *dearer*: 155 bytes against 126. Self-service also counts who is outside a filter, and the complement of a set was not recognised as one. So both circuits were kept.
