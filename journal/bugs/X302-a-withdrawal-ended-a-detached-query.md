# X302. A withdrawal ended a detached query after a day, or at once where a clock was ahead

- **How it showed.** It was the cost of [S230](S230-takeover-put-an-erasure-off.md), against P44.
- **Cause.** One limit served all queries, by one party's clock. No count of running time would do either: a party cannot tell a slow query from one that the scheduler holds back.
- **Fix.** A detached query needs no limit of its own. Its ticket runs out, as researchers were always told, and that time is on record, so a takeover does not renew it. On a withdrawn batch
  the query ends when the day is over and the ticket has run out, by this party's clock and another's. One party that denies it while the third is out of reach gains 15 minutes.
  Once the day is over no query is detached, so no new ticket can follow.
- **Test.** `a_detached_query_outlasts_a_withdrawal_a_restart_and_one_clock_that_is_ahead`, `no_query_is_detached_once_an_erasure_is_due` and
  `one_party_cannot_stop_the_time_while_the_third_is_out_of_reach`. `no_query_keeps_a_withdrawn_batch_for_ever` now lets the ticket run out at two parties.
- **Cost.** A corrupt scheduler that keeps a detached query waiting behind other jobs puts an erasure off by `result_days`, and with that researcher's help by a day more: eight days by default, where it was one.
