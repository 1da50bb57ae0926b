# L2021. An update could not be repeated after a change of key

**Found by** a model's review of the ledger, and those of files and operations.

**How it showed.** The same command was told that its name had other rows. So a lost update could not be sent again.

**Cause.** Its list was made by the newest key, and cannot be turned into a list of the old one.

**Fix.** If the name is in the log and its lists had other columns, the files are read under that batch's schema.

**Test.** `a_correction_is_repeated_under_the_key_that_it_was_sent_with`, in `trefoil/tests/repeats.rs`.
