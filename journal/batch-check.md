# What a hospital sends, and what the parties check

## The problem

A hospital may lie about its own records and do no more. But its rows are merged with everyone's, and circuits take
short cuts that hold only for well-formed rows: a counter is as wide as the declared row counts allow, an XOR of
tags stands for their OR, a merge of an unsorted run puts *other* hospitals' rows out of order, and one string that
is not UTF-8 could make a result unreadable.

## Choice: check that the planes are the encoding of some rows

The other option was a list of what circuits rely on, but each new operator would add to it unnoticed. Instead
the check accepts exactly the planes that an honest uploader could have made, but for the order of tied rows.
Every bit that stands for nothing must be zero. The test is the same statement: flip a bit, swap or repeat a row,
and the circuit must agree with a separate decoder on whether the batch is still good. It is run on the Tidewater
schema and on one with nullable, text and unlike keys (`ingest/tests/timeline/cheating.rs`).

The one exception is a `CHECK` that no domain can express, such as one between two columns. Only the uploader
enforces it, and no circuit knows of it.

It costs about 1,300 gates a row and 62 rounds: 14.7 G gates for the largest of 18 hospitals at full size, and for
all of them some 7% of what their merge takes. That was not worth tuning.

- **Years** are checked in the cheap direction: look up the stored year's first and last day, and compare. That is
  a gate for each possible year, so a date that can span more than 256 years gets no year planes.
- **The uploader supplies the years**, and they travel through the merge: 7 planes in 17 layers is about 60 gates a
  row each night, against some 160 to derive them again (on paper). The first-row flags go the other way. They
  depend on the neighbours, and cost about 80 gates a row to derive.
- **Tags travel as a rank in the sort key**, made from them by XOR alone.

## The uploader

It keeps a row as its 266 bits, sorts 16-byte entries that hold the first 96 bits of the key, and transposes 64 by
64. For 4.9 million rows, on two threads of a busy machine: 2.1 s from Parquet and 5.7 s from CSV, of which 0.6 s
and 0.9 s are sorting and transposing, and 459 MB at the peak. A columnar path for Parquet was not built: one value
at a time through one validator is fast enough, and both formats then refuse the same rows in the same words.

Ties are broken by the whole row. So the planes depend only on the rows, and a batch that is sent again, exported in
another order or another format, is known as the same. Files that DuckDB wrote with six codecs, in Parquet versions
1 and 2 and as CSV, gave identical planes.

CSV is read with `csv-core`, field by field. The record readers cannot tell `""` from an empty field, and skip blank
lines, which in a table of one column are its NULLs.

## Padding

Padmé leaves counts up to 8 exact, so counts are first rounded up to a multiple of 16. A table with no rows stays at
none, which tells the parties that much. For 18 hospitals of the benchmark's sizes, 75.0 million rows become 75.9.
