# B2019. With long texts no withdrawal could be merged

**Found by** a model's review of sizes.

**How it showed.** Withdrawals and updates exited 3, since one task took 3455 MiB.

**Cause.** One shuffle moved all planes.

**Fix.** They move in turns of 512.

**Test.** `rows_leave_the_narrowest_tables_and_wide_ones` checks the rows, but not the size of a task.
