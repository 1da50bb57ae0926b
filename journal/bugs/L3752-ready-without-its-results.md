# L3752. A rebuilt party was ready though it had failed to borrow its results

- **Found by** a model's test of the fix of L3641.
- **How it showed.** Another coordinator was away during the rebuilding. The party was then ready with 11 of 30 results, and the next party's new disks lost the others.
- **Cause.** A lender that did not answer counted as one that had nothing to lend.
- **Fix.** The party is not ready until both have answered.
- **Test.** `a_party_is_not_ready_while_a_lender_of_its_result_is_silent`.
