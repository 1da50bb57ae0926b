# K303. While one party's clock was days ahead, a withdrawal ended every query on the old snapshot

- **How it showed.** In the check of promises with `--skew`, seed 93006: "snapshot 33 ... is gone", 0.3 s after the commit (P44).
- **Cause.** The day for which a query may go on was measured from the withdrawal's time by the party's own clock alone. [X302](X302-a-withdrawal-ended-a-detached-query.md) mended that for queries that were
  detached already. The others still ended, and could not be detached.
- **Fix.** A party that finds the withdrawal more than five minutes old asks the others for the time, and takes off what its clock is ahead of both. That takes the word of both, so a corrupt party cannot lengthen the day.
  With the third out of reach it can keep the answer waiting for 15 minutes.
- **Test.** `one_clock_that_is_days_ahead_ends_no_query_on_a_withdrawn_batch`.
- **Cost.** Those 15 minutes, for each takeover after the day is over, while a party is out of reach.
