# C6. Parquet's checksums were not checked

**How it showed.** With one bit damaged, 2000 was stored as 4048.

**Cause.** The library's `crc` feature was off.

**Fix.** It is on. A file that was written without checksums still has none.

**Test.** `no_damage_to_one_byte_of_a_parquet_file_changes_its_rows` in `client/src/files/tests.rs`.
