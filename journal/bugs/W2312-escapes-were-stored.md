# W2312. Backslash escapes were stored as text

**Found by** a model's review of hospitals' files.

**How it showed.** A tab from PostgreSQL's text format became two characters.

**Cause.** The reader knew no escapes.

**Fix.** `--backslashes` reads them, and a file that may have some needs that option. Between commas or semicolons, with no `\N` or `\\`, a `\t` is still two characters, as for `COPY`.

**Test.** `escapes_are_never_stored_as_they_are_spelled_unasked` in `client/src/files/dialect_tests/readings.rs`.
