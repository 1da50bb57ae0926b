# C202. Of two Parquet files end to end, one was stored

**How it showed.** After `cat a.parquet b.parquet`, with pages of the same sizes, the upload was acknowledged with the rows of the first alone.

**Cause.** The last footer was read, and its offsets led to the first file's pages.

**Fix.** A file is refused if another begins after the last page that its footer names.

**Test.** `parquet_files_that_were_put_end_to_end_are_refused` in `client/src/files/tests.rs`.
