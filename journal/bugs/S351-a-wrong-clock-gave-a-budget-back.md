# S351. A spent budget came back after each party's clock in turn had been wrong

**How it showed.** In the check of promises (P56, P60). Each party's clock in turn was two days ahead for one query. With all clocks right again, the day's budget could be spent anew.

**Cause.** A party dropped for good whatever looked a day old, and read its log again only at a start. A clock that was behind did the same, since later times were moved back to it for good.
And a start with the clock ahead counted nothing.

**Fix.** The clock only decides what counts just now. A query is forgotten once it is also a day old by the monotonic clock (`audit/usage.rs`).
If the clock goes back behind the time at which the log was read or copied into, the last day is counted again within a second (`Audit::keep_counting`).

**Tests.** `a_clock_that_was_wrong_for_one_query_gives_no_quota_or_budget_back` and `nor_does_one_that_was_ahead_at_the_start` in `audit/tests.rs`.

**Cost.** After a start, up to two days' queries are in memory.
