# W2012. A stale file passed beside a fresh one

**Found by** a model's review of files.

**How it showed.** An old plain file counted twice when its table also had a new `--update`.

**Cause.** There was one MAC for all of a table's rows.

**Fix.** Each file has a MAC too, and so have all files of one action.

**Test.** `each_file_is_stale_by_itself_however_small_and_whatever_its_types`, in `trefoil/tests/repeats.rs`.
