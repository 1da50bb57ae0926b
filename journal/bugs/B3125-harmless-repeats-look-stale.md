# B3125. Harmless repeats were refused as stale

**Found by** a model's test of hospitals' tools.

**How it showed.** A nightly update with one unchanged part exited 2. So did an unchanged `--delete` beside a fresh update.

**Cause.** A repeat passed only if the whole change to the table equalled the last one.

**Fix.** An update may repeat any part of the table's last batch, if it deletes nothing.
Any other correction is harmless only if the last batch did nothing else to its keys. So the uploader now finds out whether a corrected table's files have a key in common. If none has, each correction gets a second MAC, and may be repeated.
That MAC takes the place of a filler, so the parties see no difference. Batches of earlier releases lack it, and so may those of more than about 30 files: the repeat is then refused as before.

**Test.** `an_update_may_repeat_a_part_of_the_table_s_last_batch` and `an_unchanged_correction_may_come_beside_a_fresh_one_only_if_it_changes_no_row` in `trefoil/tests/repeats.rs`.
