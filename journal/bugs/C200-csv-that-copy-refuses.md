# C200. An upload took CSV that `COPY` refuses, or reads otherwise

**How it showed.** A line feed in a file of CRLF cut a row in two. `23:<tab>9` was 23:09, `23:59:60` the next day, and a tenth decimal of a second was
dropped. A blank first line was skipped, a line of `\.` was a row, and a number could stand in any kind of space.

**Cause.** The CSV library takes any line end and skips blank lines, and C9 guarded one case of that. The calendar's library is as lenient.

**Fix.** The reader is our own, and has one rule for line ends. A value must be spelled plainly, in a text of Parquet too. What is taken beyond `COPY`
is listed in docs/hospitals.md.

**Test.** `an_upload_stores_what_copy_stores_or_is_refused` in `client/src/files/against_copy.rs`, on random and damaged files, and
`what_copy_would_refuse_or_read_otherwise_is_refused_with_its_place` in `client/src/files/tests.rs`.

**Cost.** Such files are refused, and so is a leap second. Two older tests had mixed line ends in files that they expected to be taken; those now end
alike.
