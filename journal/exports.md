# Getting a hospital's export in

Tried as a hospital would, an upload wanted one spelling of CSV, stopped at the first bad row, printed 100,000 equal lines under `--check`, and took last night's
file again under tonight's name without a word.

## What is guessed

Only what cannot be guessed wrongly: gzip and Parquet from the first bytes, and the delimiter from the header line, whose names must then match the table's anyway.
`NA` is a fine code for a text column and `01/02/2026` is two dates, so both must be named. A refusal says which option would help. Years of two digits are refused, since
a birth year has no safe century.

## The stale export

| way | why not |
| --- | --- |
| drop the name from the batch's MAC, and let the parties compare | they would learn which nights had equal rows |
| remember checksums beside the profile | lost with the machine, and absent on a second one |
| work out the batch's MAC again under each earlier name | hashes the rows once for each candidate, and misses the usual failure, in which one of several files is old |
| **a MAC for each table, over a checksum of its rows and the batch's name, stored with the batch** | chosen. It costs 32 bytes a table in the log, and one more call |

The checksum is a sum of mixed rows, so it needs no sort and no order. It is not secure, and need not be: it leaves the hospital only under the MAC.
The client asks all three parties, so one that lies can hide nothing, and without the key none can invent a match.

## Replacing

The hospital names the batches to drop inside the new batch's own description, so the two cannot be separated: a proposer has one change to take or leave. A full refresh also
goes by names, and not by "all that there are", or a request that was held back could drop batches that came after it. At first a replacement was to erase kept snapshots, as a withdrawal does.
But a correction is no reason to lose a paper's figures, so they stay, and withdrawing the replaced batch erases them.

## The time for the merge

It is a setting of party 0 and not part of the network file, because the proposer alone says when, and is trusted with nothing by it. A single instant would make an upload that is a minute late wait a day, so it is a window.
