# X2601. Queries with large results deadlocked each other

- **Found by** a model's review of large inputs.
- **How it showed.** Three queries with results of 50 MiB, asked together on an idle network, all exited 3 after 45 s.
- **Cause.** Each coordinator gave its room to the query that it had planned first. Each query then held room at one party, and waited for it at the others.
- **Fix.** [One party gives the order](../room-for-results.md).
- **Test.** `queries_run_one_after_another_in_whatever_order_the_parties_have_planned_them`, and on real nodes `queries_whose_results_do_not_fit_together_are_all_answered`.
- **Cost.** A query whose plan and result take over 256 KiB needs one more round trip between coordinators.
