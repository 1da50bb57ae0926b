# X100. An upload's merge of 128 batches was one job

**How it showed.** By reading. [X13](X13-withdrawal-plan-too-large.md) measured 106 MiB of plan for such a job under OMOP, of 128 that are allowed. Under a wider schema the merge would be refused, and all its hospitals would try again together.

**Cause.** Only a merge anew was made in parts.

**Fix.** Every merge is: the last job has 24 batches at most.

**Test.** `an_upload_s_merge_of_many_batches_is_made_in_parts_too` in `coordinator/src/ledger/tests/log.rs`. No plan that is over the limit was made.

**Cost.** One more job when more than 24 batches arrive together.
