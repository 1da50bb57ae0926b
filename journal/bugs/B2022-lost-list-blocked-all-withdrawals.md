# B2022. One lost list blocked every hospital's withdrawals (open in part)

**Found by** a model's review of faults.

**How it showed.** Two parties lost one hospital's list of patients. Another hospital's withdrawal of a batch then exited 3.

**Cause.** Any lost batch held up any withdrawal, whatever its merge would read.

**Fix.** `lost_sources_of` says which lost batches a change needs, and only those hold it up.

**Open.** A withdrawal that merges all batches anew needs the list: without it the patients would come back. That is so for a table without `hospital_id`, and for a hospital with over half of all rows. It waits until the list is sent again.

**Test.** `a_lost_list_holds_up_only_the_merges_that_read_it` and `known_issue_a_lost_list_holds_up_a_withdrawal_that_merges_all_batches_anew`, in `trefoil/tests/repeats.rs`.
