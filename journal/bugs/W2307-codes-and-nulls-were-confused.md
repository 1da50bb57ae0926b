# W2307. Codes became NULL, and marks for NULL became values

**Found by** a model's review of hospitals' files.

**How it showed.** Sodium's `"NA"` vanished from some rows. `"NULL"`, a blank mark and a shifted 1900-01-01 were stored.

**Cause.** Each row decided for itself what quotes meant. Marks were compared with fields that had been trimmed or moved to another zone.

**Fix.** A mark has one reading in a file, which the whole file must bear out, or `--quoted-marks` gives it. Marks are trimmed like fields, and times are compared before the move too.

**Test.** `a_quoted_mark_is_read_as_its_writer_meant_it_or_refused`, `a_mark_may_have_spaces` and `a_date_stands_for_null_in_any_zone` in `client/src/files/dialect_tests/readings.rs`.
