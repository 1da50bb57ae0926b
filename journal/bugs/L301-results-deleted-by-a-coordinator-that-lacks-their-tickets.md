# L301. A coordinator deleted the results whose tickets it did not know

**How it showed.** A coordinator that had been paused and replaced swept once more, and deleted a result that its successor had stored. And one that had started with an empty catalog deleted
the results of a store that was mounted late, before it had read the tickets beside them. Either way `fetch` could only say that the shares were lost (P44).

**Cause.** The sweep went by the tickets in memory, which are read again only every five minutes. It was the one deletion of something confirmed that did not look at the term.

**Fix.** Before it deletes a result, it reads the tickets in catalog and store, and confirms its term.

**Test.** `a_coordinator_that_has_been_replaced_deletes_no_result` and `a_store_that_is_mounted_late_keeps_the_results_that_it_has_tickets_for` in `coordinator/src/query/detached/mod.rs`.

**Cost.** All tickets are read once more whenever a result is discarded or expires.
