# X63. From about a thousand batches on, nothing could be withdrawn or merged anew

**How it showed.** A later try at a merge of two parts was refused: "that merge has been run too often". By reading, so was every try at one of nine or more parts of like size. No release has had this bug.

**Cause.** The fix of [X71](X71-unsigned-merges-fill-the-disks.md) took a folder with eight times one job's shares for eight runs. That of [X13](X13-withdrawal-plan-too-large.md) puts all parts in that folder.

**Fix.** A party counts the runs of each job of a merge, and refuses the ninth.

**Test.** `many_batches_are_merged_in_parts_that_are_never_signed_and_do_not_stay` ends with four whole tries. `a_batch_is_withdrawn_from_among_more_than_a_thousand` is slow, and runs only on request.

**Cost.** The count is in memory, so a party's own restart allows a corrupt proposer eight more runs.
