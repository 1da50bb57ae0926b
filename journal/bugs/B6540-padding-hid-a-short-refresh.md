# B6540. Padding hid a short refresh from its guard

- **Found by** a model's test of refreshes under the usual schema.
- **How it showed.** A refresh with 1 patient of 10,000 exited 0, and so did one with only the inpatient stays. Both superseded the whole table.
- **Cause.** The guard compared padded sizes. The bound on patients, or a cap, had padded the short table back to its old size.
- **Fix.** The new export counts with its own rows. The log has only padded sizes of the old batches, so the machine notes the plain sizes of those that were padded further. Without that note the guard errs towards asking for `--rows`.
- **Test.** `padding_to_a_cap_neither_hides_a_short_refresh_nor_makes_a_whole_one_seem_short`.
