# S230. Each takeover put an erasure off by another day

- **How it showed.** By reading. A query may keep a withdrawn batch for a day ([S62](S62-endless-query-keeps-a-withdrawn-batch.md)). Whoever forced a takeover each day could keep it for ever.
- **Cause.** The day ran from when that coordinator saw the withdrawal.
- **Fix.** It runs from the time in the entry that withdrew the batch, which is the middle one of the three clocks.
- **Test.** `a_query_that_is_taken_over_gets_no_new_day_on_a_withdrawn_batch`.
- **Cost.** After an outage of over a day, a detached query on a batch that was withdrawn before it ends with an error. So does one at a party whose clock
  is a day ahead. P44 has no such exception, and the check of promises can show that with `--hours --short-timers`. It cannot hold together with a bound on erasure, since a party
  cannot tell a slow query from one that the scheduler holds back.
