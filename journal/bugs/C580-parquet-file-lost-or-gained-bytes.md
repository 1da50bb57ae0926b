# C580. A Parquet file that had lost or gained bytes gave wrong values

**How it showed.** Three bytes were cut out of the last page of a file, or repeated there, as by a copy that resumes at the wrong place. Files of DuckDB, Arrow, pandas and Polars were then taken, with shifted values.

**Cause.** Anywhere else the next page's header is not found, but no page follows the last. C307 worked out how many bytes are left over before the footer, and only searched them for another file.

**Fix.** The footer must begin where all that it names ends. Some writers leave a copy of a column's metadata or a Bloom filter there, and only those may come between (`client/src/files/parquet.rs`, [C700](C700-shifted-bytes-passed-for-unnamed-ones.md)).
Bytes that are changed in place can still be found only by a checksum ([C6](C6-parquet-checksums.md)).

**Test.** `a_parquet_file_that_has_lost_or_gained_bytes_is_refused` in `client/src/files/tests.rs`.

**Cost.** A file with other bytes before its footer is refused. None of 139 sound files had any: of Arrow 14 and 27, DuckDB 0.8 to 2.0, pandas, fastparquet, Polars and two JavaScript libraries.
