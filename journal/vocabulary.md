# The vocabulary, and what a concept set costs

**The problem.** OMOP's vocabulary has 6 million concepts and 70 million rows of ancestry. As `INSERT` text in the schema, 100,000 concepts took 3.8 GB to read.
A set of 500 concepts cost 1,011 gates a row, and one of 5,000 cost 4,741.

## Where the rows are

| option | |
| --- | --- |
| a field of the network file, beside the schema | Parties would change over at different times, and a retained snapshot would change its answers |
| **a line of the schema that names a file by its hash** | Chosen. A change of schema already comes into force at all parties with one snapshot, and no stored or signed format changed |
| a hash of the rows, not of the file | It would survive a new SQLite, but says nothing of the indexes, by which a false file could give other rows |

`INSERT` stays. Stored schemas have it, and ten codes need no file.

## Who evaluates

We could have translated the public part of a query to SQLite's SQL. But its `LIKE`, its division and its overflow are not PostgreSQL's, and its work can be bounded only by its own
count of steps, which differs between versions. So SQLite finds rows, by key or by a rough test that passes too many, and our rules for constants decide. Bounds count rows.

On a stand-in of 6,000,016 concepts and 74,062,900 rows of ancestry (`trefoil synth --omop 2000 --concepts 6000000`), on a busy machine:

| | |
| --- | --- |
| building it | 5 min 48 s, 563 MB of memory; the file has 5.1 GB |
| valid descendants of one concept: 600; 10,000; 40,000 | 8; 79; 287 ms |
| `LOWER(concept_name) LIKE ...`, over all concepts | 753 ms |
| memory of a process that planned all of those | 526 MB |

## A set of scattered ids

Gates a row for a count of conditions in a set, with a test on the person that keeps the query on the whole timeline, at 75 million rows. Conditions are a seventh of the rows.

| random ids | 10 | 100 | 500 | 2,000 | 5,000 | 20,000 | 45,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| gates a row | 41 | 51 | 68 | 72 | 148 | 158 | 332 |

The aim was 20 for any set, and **it is missed**. Two things made the gain:

- **Cuckoo hashing** (`operators/src/hashed_set.rs`). A hash that is linear over bits is free. Splitting a function on halves of the id needs a decoder entry for nearly every member; a
  table needs twice the square root of its size, and then two gates for each bit that the slot does not fix. Both circuits are built, and the cheaper is kept, since real ids come in runs.
- **The table's own rows** (`optimizer/code_lists.rs`). The test is made in a projection and moved back for 12 gates. The schema declares which tables have one, since each adds over 1,000 gates a row to a night.

Not built, and why:

- *Ids in the order of the hierarchy*, so that a set is a few ranges. A concept has several parents, so descendants are many ranges; and every new vocabulary would re-encode all rows under MPC.
- *Each chunk stored in the order of its concepts, with the distinct ones compacted.* A set would be tested once for each distinct concept, and moved back for about 20 gates. That is the way to the aim. It needs
  a public bound on the distinct concepts of a chunk, and a sort in every night.

## A night

| | planes | gates a row | sent |
| --- | --- | --- | --- |
| all of the model but free text | 3,374 | 32,830 | 307 GB |
| with `lean.sql` | 721 | 12,356 | 115 GB |

Both include six declared projections. Source values are most of the first: each is 400 planes. A guess that was wrong: that dropping free text would be enough.

## Names

Six million names are two thousand million public bits, which no graph can carry. A client could ask for the codes first and then list them in a second query, but that would tell the parties its result. So the
parties return codes in place of names, and the client has the whole file. That is exact if a row with an unknown code affects no other row, which `names.rs` checks. `GROUP BY` a name alone is not covered,
since two codes may share it.
