# C1101. Padded codes matched nothing

**How it showed.** SQL*Plus fills each text up to its column's width, and `dx_code = 'E119'` then counted 0 for 30. So did a space after each comma.

**Cause.** Spaces were kept, as `COPY` keeps them.

**Fix.** A column that looks padded is refused until `--spaces` is given (`client/src/files/padding.rs`, [exports](../exports.md)).

**Test.** `padding_is_never_stored_unasked_and_prose_stays_as_it_is` in `client/src/files/dialect_tests.rs`.
