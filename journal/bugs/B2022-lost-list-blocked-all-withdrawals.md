# B2022. One lost list blocked every hospital's withdrawals (open in part)

**Found by** a model's review of faults.

**How it showed.** Two parties lost one hospital's list of patients. Another hospital's withdrawal of a batch then exited 3.

**Cause.** Any lost batch held up any withdrawal, and many withdrawals merged all batches anew.

**Fix.** `merged_again` names the hospitals whose batches a change needs, and only their losses hold it up. A hospital with most of all rows no longer has everything merged anew, though that read fewer rows.

**A second fix.** A merge no longer reads a list whose patients no stored batch has any more (`spent_lists`). Its hospital could withdraw such a list, and no row would come back.
So a lost list is in the way only if it was lost in the days before its batches were rewritten.

**Open.** If both hospitals have rows in a table without `hospital_id`, the timeline cannot tell them apart. Both are then merged again, which needs the other hospital's batches of rows, and its lists that are not spent.
It lasts until that hospital sends the batch again, withdraws it or refreshes, or until the operators leave it out.

| way out | verdict |
| --- | --- |
| a secret plane for each row's owner | It helps only from the first merge anew after it, and widens every shuffle of those tables. It changes the layout, the splice and every stored order. |
| take the leaving rows out by their values, one for one | Possible while the withdrawing hospital's own batches are sound. It sorts by whole rows, with a scan that counts. A row that an earlier release had converted differently would stay in silence, unless a new check were opened. It was worked out on paper, and not built. |
| any, if the withdrawn batch is lost too | None exists. Two networks that differ only in which of the two lost batches had which row hold the same shares, and need different timelines. |

**Test.** The tests named `a_lost_list_holds_up_...`, and `known_issue_a_lost_list_holds_up_a_withdrawal_from_a_shared_table_without_hospitals`, in `trefoil/tests/repeats.rs`.
