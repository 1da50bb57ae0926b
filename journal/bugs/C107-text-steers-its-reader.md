# C107. A text in an answer steered its reader

**How it showed.** In a CSV of one column, the text `\.` was written bare, where PostgreSQL's `COPY` stops reading. By reading, a carriage return or
an escape in a hospital's text wrote over other cells of the shell's table.

**Cause.** Texts were written as they are.

**Fix.** The one is quoted, and the table escapes control characters, as PostgreSQL and `psql` do.

**Test.** `no_row_of_a_csv_passes_for_the_end_of_the_rows` in `client/src/export.rs`, and `no_text_writes_over_another_cell` in
`trefoil/src/output.rs`.
