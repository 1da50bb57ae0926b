# L2. The store's copy of the log was never repaired

**How it showed.** After each party in turn had lost its store and been repaired, a restart found an empty log. One damaged entry in each copy did the
same with empty catalogs.

**Cause.** The copy and the pages were looked at once in a run, and a file was trusted for its name.

**Fix.** `Log::scrub` reads every copy, page and cell, and writes again what is lost, damaged or unreadable: at a start and with each scrub of the
shares. Before each receipt, and every 5 s, a party looks whether the store still has its newest note, and if not fills the store again.

**Test.** `stores_that_are_lost_in_turn_under_running_logs_are_written_again` and `a_scrub_writes_again_what_is_damaged_or_unreadable` in
`store/tests/log_copies.rs`; `stores_that_are_lost_in_turn_lose_nothing_and_all_at_once_stop_the_network` in `trefoil/tests/restores.rs`.

**Cost.** A start lists the copy, and reads each entry of it in the background.
