# C700. Shifted bytes of a Parquet file passed for those that its writer had not named

**How it showed.** Of 740,000 copies of 45 files, each with up to 130 bytes lost or repeated near its footer, 735 were taken with wrong values. Any loss of four bytes in the last plain page of a small file
of Arrow 11 or 17 was, and so were some repeats in files of today's Arrow and Polars.

**Cause.** [C580](C580-parquet-file-lost-or-gained-bytes.md) took any bytes that began as metadata does. So does the inside of the copy that older writers leave, and so may statistics or a value.
And a loss of just as many bytes as that copy has left none to look at.

**Fix.** The copy is found by the column's own counts and offset, which the footer has too. It must begin exactly where the pages end, and be of one form in the first and the last column.
Without a copy, the footer must begin where all that it names ends, or after one Bloom filter of the length that this states (`client/src/files/parquet.rs`). None of the 740,000 is now taken with a wrong value.

In a file of one column, a loss that takes the end of the page and just the copy's length, or its wrapper's, leaves the file that a writer with no copy, or no wrapper, would write for other values.
That is a change in place, which only a checksum can show ([C6](C6-parquet-checksums.md)).

**Test.** `shifted_bytes_of_a_parquet_file_do_not_pass_for_its_unnamed_ones` in `client/src/files/tests.rs`, with a file that Arrow 17 wrote.

**Cost.** Two more reads of 128 KiB. All of 578 sound files pass the check: of Arrow from 11 on, Polars from 0.17 on, DuckDB 0.7 and 2.0, parquet-mr 1.12, ClickHouse, fastparquet and three JavaScript libraries,
with six codecs, both kinds of page, indexes, Bloom filters, empty row groups, and up to 1.2 million rows.
