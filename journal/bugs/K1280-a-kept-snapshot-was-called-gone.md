# K1280: a kept snapshot was called gone while it was being repaired

**How it showed.** `scripts/promises/run --seed 12804`, with only faults of stores and results, broke P91. A party came back with an empty store, and a `fetch` within the next second gave exit 2:
the result "cannot be computed again: snapshot 2, on which the query began, is gone". The snapshot was kept, and answered a query ten seconds later. The client believed the exit code, and discarded its ticket.

**Cause.** `pin_offered` took any missing object of a replaced snapshot to mean that the parties had deleted it. But nothing under a lease is deleted: what is missing there is yet to be repaired.

**Fix.** A retained snapshot is pinned whatever is missing, as it is for a new query. If both holders have lost a share, the detached query still ends with that reason.

**Test.** `a_kept_snapshot_that_is_yet_to_be_repaired_is_not_gone`.
