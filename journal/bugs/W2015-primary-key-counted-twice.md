# W2015. A primary key counted twice across batches

**Found by** a model's review of faults.

**How it showed.** Two exports that overlapped gave two rows for each common key.

**Cause.** Only the uploader checked keys, and it sees one batch.

**Fix.** The parties check the keys before each merge, and refuse the batch. See [the design](../repeated-rows.md).

**Test.** `a_batch_fails_just_if_it_repeats_a_key_among_its_hospital_s_rows_that_stay` (random), `of_batches_that_come_together_only_those_that_repeat_a_key_are_refused` and `a_unique_key_holds_across_one_hospital_s_batches`.
