# S230. Each takeover put an erasure off by another day

- **How it showed.** By reading. A query may keep a withdrawn batch for a day ([S62](S62-endless-query-keeps-a-withdrawn-batch.md)). Whoever forced a takeover each day could keep it for ever.
- **Cause.** The day ran from when that coordinator saw the withdrawal.
- **Fix.** It runs from the time in the entry that withdrew the batch, which is the middle one of the three clocks.
- **Test.** `a_query_that_is_taken_over_gets_no_new_day_on_a_withdrawn_batch`.
- **Cost.** It ended detached queries too, which P44 does not allow. [X302](X302-a-withdrawal-ended-a-detached-query.md) mends that.
