# B4400. A query was refused for want of room because others ran

- **Found by** a model's reading of the code, after four queries of the busiest hour were refused.
- **How it showed.** A query exited 3 with "needs 12000 MiB in the store", though it fitted when it was asked alone.
- **Cause.** The room for checkpoints was 30% of the free space and of this party's own checkpoints. On one machine the other two parties' checkpoints took the free space, so a full room fell to two fifths of itself.
  A query also had to fit either in half of the tasks' memory or in the store, and could not have both.
- **Fix.** The room does not fall while this party has checkpoints, unless the disk fills for another reason. Outputs wait in memory, and only the excess goes to the store.
- **Test.** `the_room_falls_with_the_free_space_but_not_for_three_parties_checkpoints` and `a_query_that_fits_neither_in_memory_nor_in_the_store_has_both`.
