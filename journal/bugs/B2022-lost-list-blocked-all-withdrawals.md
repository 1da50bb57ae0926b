# B2022. One lost list blocked every hospital's withdrawals (open in part)

**Found by** a model's review of faults.

**How it showed.** Two parties lost one hospital's list of patients. Another hospital's withdrawal of a batch then exited 3.

**Cause.** Any lost batch held up any withdrawal, and many withdrawals merged all batches anew.

**Fix.** `merged_again` names the hospitals whose batches a change needs, and only their losses hold it up. A hospital with most of all rows no longer has everything merged anew, though that read fewer rows.

**Open.** If both hospitals have rows in a table without `hospital_id`, the timeline cannot tell them apart. Both are then merged again, and without the list its patients would come back.
Only the timeline still has the list's effect, so a fix must take the leaving rows out of that by their values, one for one. No circuit does so today.

**Test.** Three tests named `a_lost_list_holds_up_...`, and `known_issue_a_lost_list_holds_up_a_withdrawal_from_a_shared_table_without_hospitals`, in `trefoil/tests/repeats.rs`.
