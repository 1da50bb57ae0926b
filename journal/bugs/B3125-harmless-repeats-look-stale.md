# B3125. Harmless repeats were refused as stale (partly open)

**Found by** a model's test of hospitals' tools.

**How it showed.** A nightly update with one unchanged part exited 2. So does an unchanged `--delete` beside a fresh update.

**Cause.** A repeat passed only if the whole change to the table equalled the last one.

**Fix.** An update may repeat any part of the table's last batch, if it deletes nothing. The deletion is still refused, with the advice to leave it out: the last batch may have added rows with those keys, and its MACs cannot tell.

**Test.** `an_update_may_repeat_a_part_of_the_table_s_last_batch` and `known_issue_an_unchanged_deletion_may_come_beside_a_fresh_update` in `trefoil/tests/repeats.rs`.
