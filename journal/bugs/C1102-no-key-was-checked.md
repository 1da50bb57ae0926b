# C1102. No key was checked

**How it showed.** A file that had each `PRIMARY KEY` twice was taken, and counted 60 for 30. A public table could repeat a key too, and double the rows of a join.

**Cause.** Keys span hospitals, so they were read and dropped.

**Fix.** The uploader checks primary keys, `UNIQUE` and unique indexes within a batch (`client/src/files/keys.rs`), and the schema checks them in public tables.
A batch that is already in the log is exempt: otherwise one that was acknowledged before could not be sent again after a loss.

**Tests.** `keys_are_refused_where_postgresql_refuses_them`, `every_repeated_key_is_found_through_the_disk`, `a_key_is_checked_within_each_new_batch` and `a_public_table_repeats_no_key`.
