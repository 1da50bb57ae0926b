# W3126. A quoted mark for NULL was stored because of a number

**Found by** a model's test of hospitals' tools.

**How it showed.** A file from pandas with numeric postal codes stored `"NULL"` as a text.

**Cause.** A bare number in a column of texts was taken for a sign that the exporter quotes selectively.

**Fix.** Numbers and booleans are no such sign, so the file needs `--quoted-marks`.

**Test.** `a_bare_number_among_texts_does_not_make_a_quoted_mark_a_value` in `client/src/files/dialect_tests/readings.rs`.
