# W2313. Half a UTF-16 character was stored

**Found by** a model's review of hospitals' files.

**How it showed.** A code ended in U+FFFD.

**Cause.** Decoding was checked only under `--encoding`.

**Fix.** The encoding is settled once, and serves both the decoder and the check.

**Test.** `utf_16_that_is_cut_within_a_character_is_refused` in `client/src/files/dialect_tests/readings.rs`.
