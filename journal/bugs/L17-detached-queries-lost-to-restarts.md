# L17. Detached queries were lost to ordinary restarts

- **How it showed.** `fetch` gave exit 2 for good: after a power cut with one party late, a withdrawal and a restart, a party that fell as the job ended, a store
  that refused writes for 30 s, a restart with the quota spent, or a clock that jumped.
- **Cause.** Each party ended the query by itself. It stored any failure as the end, closed the job 15 s after its own shares were stored, admitted a
  resumed query as a new one, and deleted by its own clock.
- **Fix.** A query is unfinished until all three have stored one outcome, and each outcome is kept until then. A failure that may pass is tried again
  for 15 minutes. A resumed query keeps its snapshot and is not counted again. A result is deleted when a second party finds it expired too.
  Tickets are in both catalog and store.
- **Test.** `a_detached_query_that_two_parties_have_stored_outlasts_a_withdrawal_and_a_power_cut` in `trefoil/tests/records.rs`, and
  `a_detached_query_outlasts_a_late_party_a_spent_quota_and_an_early_expiry_at_one_party` in `coordinator/src/tests/admission.rs`.
- **Cost.** A job and its snapshot are kept while a party is away, and a query that can never run takes 15 minutes to fail. Tickets have a new form;
  the old is converted at the first start.
- **Looked at again.** After one party's store had refused a result for 40 s, the first `fetch` exited 3 and said to fetch it later. The next, 10 s later, gave the right answer. So nothing is lost there.
