# C1100. Marks for NULL were stored as codes

**How it showed.** With `NA`, `NULL` or `\N` in half of 60 rows, `COUNT(dx_code)` gave 60. So did `""` from an exporter that quotes every field. Excel's rows of commas were counted, where all columns may be NULL.

**Cause.** The reader was made to agree with `COPY`, which stores them too.

**Fix.** Each is refused until an option says what it is, in CSV, in Parquet and from a database alike (`client/src/files/column.rs`, [exports](../exports.md)).

**Tests.** `a_mark_for_null_is_never_stored_as_a_code_unasked`, `quotes_make_a_text_unless_the_exporter_quotes_everything` and `a_row_of_commas_is_in_doubt_where_it_could_be_a_row`, in `client/src/files/dialect_tests.rs`.
