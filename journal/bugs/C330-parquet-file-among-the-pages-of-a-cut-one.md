# C330. A Parquet file that began among the pages of a cut one gave wrong values

**How it showed.** A file of Arrow 14 that broke off in its last page, with a whole copy appended, was taken. Its last values were the copy's first bytes: an id of 5 became 5194057836263522640.

**Cause.** Such writers leave some 80 bytes before the footer that it does not name. So the second file begins sooner than C307 worked out, and C307 did not look among the pages.

**Fix.** It is looked for at every place up to that one. Among the pages its first four bytes must be followed by the start of its first page's header, so a value that looks like them is still taken.

**Test.** `parquet_files_that_were_put_end_to_end_are_refused` in `client/src/files/tests.rs` now also has a last file with such bytes.
