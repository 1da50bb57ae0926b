# X4820. A first load of many large batches merged most of them, and then sorted them all again

- **Found by** [the run of a billion rows](../a-billion-rows.md#the-first-try), at 93b05b7f.
- **How it showed.** The first job of a load of 100 batches had sent about 1 TB from each party after seven minutes, and had done under a third of its tasks. No count of a load had that job.
- **Cause.** The last job of a merge takes 24 batches, so the smallest 77 first became a part. That job had no seeds, and took three quarters of all rows through six levels of the merging network.
  The last job would then have sorted all rows anew, with no use for the part's order. `merge_costs` counts a load as if one job took every batch, and no earlier run of sorted loads had over 24 large ones.
- **Fix.** A merge into empty timelines sorts up to 128 large batches at once (071badd8). [The counts](../spliced-night.md) have the gain. That has not run on separate machines.
- **Test.** `a_first_load_of_many_large_batches_is_sorted_at_once`.
