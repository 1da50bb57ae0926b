# B2315. Six ordinary files could not be sent

**Found by** a model's review of hospitals' files.

**How it showed.** R's row numbers, three types of Parquet column, a list with a blank line and keys under a former name were refused.

**Cause.** The readers lacked those cases.

**Fix.** Each is read. Row names that could be something else need `--row-names`.

**Test.** `a_field_too_many_is_skipped_only_if_it_can_be_nothing_but_the_rows_number` and `parquet_types_with_one_reading_are_taken` in `client/src/files/dialect_tests/readings.rs`, and the lists in `trefoil/tests/tokens.rs`.
