# C307. A Parquet file after a cut one lost its rows

**How it showed.** A copy that broke off in its footer, with another file appended, was acknowledged with the rows of the first alone. So were two files with a line's end between them.

**Cause.** C202 looked for the last four bytes of one file beside the first four of the next.

**Fix.** Whatever comes before the last file leaves as many bytes over, between what its footer names and the footer itself. A file is refused if another begins that far in, or between its pages and there.
A sound file leaves few bytes over or none, so few of its values are searched, which also ends C270. [C330](C330-parquet-file-among-the-pages-of-a-cut-one.md) closes a gap in this.

**Test.** `parquet_files_that_were_put_end_to_end_are_refused` in `client/src/files/tests.rs`, with the first file cut at every byte.
