# L680. One clock that was a day ahead could end an inherited query

**How it showed.** In an attack on [L620](L620-takeovers-put-an-erasure-off.md). A long query reads a batch that has just been withdrawn, and a coordinator takes over whose clock is a day ahead. It took the query's day for over, and erased what the query read.

**Cause.** It went by its own clock alone. A running coordinator asks the other two.

**Fix.** So does a new one, and it keeps the snapshot if both deny that the day is over (`has_passed` in `ledger/clock.rs`). The first that agrees or fails to answer settles it, so one party cannot draw it out.

**Not a bug.** The erasure that a start, a fast clock or a backdated withdrawal brings forward. It deletes only what the party's own log says is withdrawn, which it would delete a minute later whatever the others say.
No timeline with a withdrawn batch is ever a source for a later one: those are made from the raw batches, which stay, as do kept snapshots without the batch. Detached queries are pinned before the ledger runs.

**Tests.** `one_clock_that_is_days_ahead_does_not_end_an_inherited_query_s_day` and `an_erasure_at_a_start_loses_no_other_row_even_if_the_new_timelines_are_lost` in `ledger/tests/deletion.rs`.
In `nor_beyond_its_limit_by_a_query_that_each_of_them_inherits`, the other honest party's clock now comes to the present too.

**Cost.** A start with such a query waits up to ten seconds if neither other party answers, and then goes by its own clock.
