# B3342. `relevel` missed a padded level

**Found by** a model's test of the clients.

**How it showed.** `relevel(ward, ref = "ED")` found no such level of a `CHAR(3)`.

**Cause.** Labels keep their padding, as they do when R reads them from PostgreSQL.

**Fix.** If no label is equal, one that differs only by padding is taken.

**Test.** `a_text_in_a_formula_stays_a_text`.
