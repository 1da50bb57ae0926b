# S61. A corrupt party could date an old query today, at a party that had lost its log

- **How it showed.** That party copied the queries from the other two. If one gave today's time for old ones, they counted against their researchers' budgets and quotas for a day.
- **Cause.** Times were each party's own word, and of two the later was taken. The earlier would let the cheat give budgets back (S17).
- **Fix.** The researcher signs three times, one for each party's clock, and the job's name covers them. A party checks only its own, to within an hour, so no wrong clock
  stops a query: the client sends it afresh with the times that the offers give. The middle one of the three is then as good as an honest party's. A copy is dated more than an
  hour after it only if both witnesses say so.
- **Test.** `one_witness_cannot_date_an_old_query_today`, `a_witness_and_a_researcher_cannot_make_today_s_query_an_old_one`,
  `a_query_runs_only_with_the_times_that_the_parties_have`, `a_party_whose_clock_is_off_stops_no_query`.
- **Cost.** Offers and proofs have times. If a clock is off by over 15 minutes, each query is planned twice. A query that has run for over an hour exits 3 at a party that has
  lost its charge. Queries that `8b0ad91` recorded have no signed time, and are still dated by the later witness.
