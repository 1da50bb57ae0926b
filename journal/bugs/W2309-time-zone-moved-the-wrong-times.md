# W2309. `--time-zone` moved local times, and left some in UTC

**Found by** a model's review of hospitals' files.

**How it showed.** pyarrow's INT96 times were five hours early. Times that a pattern read with ` UTC` were five hours late.

**Cause.** All INT96 counted as UTC, and nothing after a pattern did.

**Fix.** The writer's metadata decides for INT96. Every text is read into a time and an offset, which one function moves.

**Test.** `an_int96_time_stays_if_its_writer_says_that_it_has_no_zone` and `no_pattern_hides_a_zone` in `client/src/files/dialect_tests/readings.rs`.
