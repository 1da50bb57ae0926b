# No row counts twice by accident

Two mechanisms keep that rule. [The manual](../docs/hospitals.md#rows-that-come-twice) says what each catches.

**The parties enforce unique keys**, in a job before each merge ([the argument](../crates/ingest/README.md)). Two other places lost:

- The batch's own check runs on arrival. Its verdict would be out of date once another change of that hospital went in first.
- A check of the merged timeline needs no lists. But it wastes a merge for each refusal, and cannot tell owners apart in a table without `hospital_id`.

The job sorts the keys once for each unique key, and once for each kind of list. Single runs on a busy machine, with 1.5 million stored rows and a `BIGINT` key:

| upload | 6f922d06 | with the check |
| --- | --- | --- |
| 1,000 new rows | 2 s | 8 s |
| an update of 5,000 | 21 s | 41 s |
| a replacement | 18 s | 35 s |

A schema without unique keys pays nothing, nor does a hospital's first batch. Where raw batches stand in for the timelines, the job's plan grows with that hospital's batches.

Undoing a deletion is checked too (W3400). Reading the withdrawn list would show just which rows come back, but a lost batch could then not be withdrawn. Refusing for any repeat would trap a hospital whose
rows are older than the key. So only rows that have passed the check are guarded. Such a withdrawal reads all of the hospital's batches once more, and shares no merge with its earlier changes.

**The hospital refuses stale files**, by MACs that the parties keep. The unit was a table, with exceptions for small tables and for updates, and each exception let a stale export through.
It is now a *portion*: one file, or all files with one action. A repeat passes only if it provably changes nothing.
A batch has a fixed number of MACs, so that the parties do not learn the number of files. A portion's MAC has 64 bits, since a collision costs only a false refusal.
