# B5356. No option settled flags and dates that were floats, or HL7's times

- **Found by** a model's test of hospitals' files.
- **How it showed.** `1.0`, `20270131.0` and `20270131130500-0600` were refused.
- **Cause.** Only integers could end in `.0`, and an offset counted only after a colon.
- **Fix.** Each has one reading, and is taken, from Parquet too.
- **Test.** `flags_and_dates_that_a_data_frame_has_made_floats_are_read` and `a_time_of_hl7_is_read_with_its_offset`.
