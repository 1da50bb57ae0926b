# Exports as programs write them

**The problem.** The reader agreed with `COPY`. Of two rows written in the manner of 26 ordinary exporters, it refused all 26, often with "unknown column". And it took what `COPY` takes wrongly: `NA` as a code, and padding.

**The rule now.** What has one reading is taken. What has two is refused, with the option that settles it. Twenty of the 26 need no option. The others need `--time-zone` (three), `--encoding`, `--date-format` or `--mixed-line-ends`.
All texts pass through one `ColumnReader`, whether from CSV, Parquet or a database.

## Padding

| rule | why not |
| --- | --- |
| refuse any space at an end | prose has them: TPC-H's comments and addresses would not load |
| refuse a single word with a space | ` carefully ` is a whole comment there |
| all values have the column's width | misses a `CHAR(6)` that is sent to a `VARCHAR(7)`, and a space after each comma |
| **the column has only single words, or one width, or a space at the same end of all** | chosen. It misses a stray space among phrases, which stays as it was typed |

## Numbers

`COPY` takes any exponent in a decimal. Taking them all would have been a new wrong answer: Excel saves a twelve-digit identifier as `1.23457E+11`, which makes one patient of a million.
So zeros that were not written are believed only in R's `1e+05` to `9e+05`. From a million on, `%g` gives the same form to numbers that it has rounded.

Taking semicolons opened another hole. `1.000` was taken for the integer 1, as data frames write it, and between semicolons it is likely a thousand. There it needs `--decimal-mark`.

## Dates

The hospital's patterns come before ISO 8601. In `ed4d51c` they came after, so `%Y-%d-%m` was ignored for a day under 13. Patterns are checked against a list of allowed items: a list of forbidden ones had let two zones through.
The library reads `2024111` as 1 November, so where numbers touch they must have their full width.

## Keys

| way | why not |
| --- | --- |
| compare neighbours while the runs are merged | rows are sorted by patient, and not by the key |
| a hash set in memory | over 16 GB for the largest batch |
| **128-bit hashes on 256 piles in the encrypted spool** | chosen. 40 bytes a row on disk, and a 256th of the keys in memory |

## Cost

Seconds for `upload --check` of `trefoil synth`'s encounters: the range of three alternating runs, on a loaded machine. `e31de846` was a release build. The new one had only the client, the schema and `ingest` fully optimised.

| | `e31de846` | now | now, with a `PRIMARY KEY` |
| --- | --- | --- | --- |
| 1,000 rows, CSV | 0.027 | 0.039 to 0.042 | 0.039 to 0.044 |
| 2 million, CSV | 2.3 to 3.3 | 4.0 to 4.2 | 4.2 to 5.3 |
| 2 million, gzip | refused | 2.6 to 4.4 | 3.3 to 5.1 |
| 2 million, Parquet | 0.7 to 1.0 | 1.0 to 1.7 | 1.7 to 2.7 |

The checksum for stale exports is 17% of the time for Parquet. Hashing each column's name only once, a short cut for integers and some inlining together gained nothing that showed through the noise, and were left out. Reading uses one core.

## Files saved in other ways

We wrote 40 rows of `patients` and of `encounters` again in 142 forms, as spreadsheets and people save them, and uploaded each after the clean file (9cad2026).
The check for stale exports then says whether the rows are the same. None was misread, and none crashed the command: 53 gave the same rows, 5 that had other contents gave other rows, and 84 were refused with their cause.

Five ordinary forms are among the refused, each with the option that takes it: mixed line ends, an extra column, spaces around values, a space after each comma, and `""` for NULL where every field is quoted.
In a column with listed values, padding and `""` have only one reading. We left them refused, since a rule for each kind of column would make one export pass or fail by which tables it has.
