# S3500. A list missed a padded patient in a later `VARCHAR` table

**Found by** a model's test of the fixes of corrections.

**How it showed.** A `CHAR(8)` patient had withdrawn. A new table got the padded identifier with `--spaces keep`, and the row was in answers.

**Cause.** The entry lost its padding, and the row did not.

**Fix.** Such a list compares later tables' patients as `CHAR(n)`, as SQL would.

**Test.** `a_list_of_padded_patients_ignores_padding_in_a_later_table_too`.
