# X13: after four months of OMOP, nothing could be withdrawn or merged anew

**How it showed.** With 18 hospitals, 72 million rows and 120 nights, a withdrawal was refused: "the plan takes 132 MiB, and 128 is the most".
Any one hospital could bring that about with tiny batches, under any schema.

**Cause.** One plan named every plane of every batch.

**Fix.** No job merges more than 128 batches, which is also the most that an upload's merge has. While a merge has more than 24, a job merges the smallest into a *part*, which
then counts as a batch. The largest part and the last job of that case take 49 and 60 MiB, and 58 and 70 after ten years. With 128 left for the last job it took 106, since their sizes differ widely.
Parts lie in the merge's own folder, so the rules for deleting that cover them, and they go with the first sweep after the snapshot.
The proposer hands the commitments to each part on to the next job. A party goes on only if they match the shares that it has itself just made for that
merge, and it never signs a part. The log gets one entry, as before.

**Tests.** `a_batch_can_still_be_withdrawn_after_four_months` plans the largest part and the last job of that case. `many_batches_are_merged_in_parts_that_are_never_signed_and_do_not_stay`
withdraws from 160 batches, also across a restart and with a cheating proposer. `parts_and_parts_of_parts_merge_like_batches` checks the rows, and
`no_job_has_too_many_batches_and_a_large_one_is_merged_once` the split of 110,000 batches.

**Cost.** Nothing up to 24 batches. Beyond, there is one more job for every 127, one after another, and the parts take the room of their rows until the sweep. Which parts are
made is known only in memory, so a coordinator's restart costs one of the merge's four tries, which begins again at the first job. The protocol changes, and no stored format does.
