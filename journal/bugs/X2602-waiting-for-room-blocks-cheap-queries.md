# X2602. Queries that waited for room failed, and blocked cheap ones

- **Found by** a model's review of large inputs.
- **How it showed.** Behind one long query with a large result, five more exited 3, and a plain count waited until they had.
- **Cause.** The wait ended after 45 s however well the holder got on. A waiting query also kept its turn at the planner.
- **Fix.** It [gives the turn back, and waits without a limit of its own](../room-for-results.md).
- **Test.** `queries_run_one_after_another_in_whatever_order_the_parties_have_planned_them`, in which each holder takes ten minutes.
- **Cost.** Beyond 64 MiB of waiting plans, a query is planned twice.
