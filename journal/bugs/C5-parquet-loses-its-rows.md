# C5. A Parquet file lost its rows

**How it showed.** A file whose footer gave 0 for its total was acknowledged as an empty batch.

**Cause.** The library reads no more than the footer's total, and nothing compared that with anything.

**Fix.** The footer, each row group, each column and the rows that were read must all agree.

**Test.** `no_damage_to_one_byte_of_a_parquet_file_changes_its_rows` in `client/src/files/tests.rs` damages every byte of a file in nine ways.
