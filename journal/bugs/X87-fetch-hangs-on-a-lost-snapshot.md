# X87. `fetch` waited for 15 minutes or more on a snapshot that was lost

- **How it showed.** In the check of promises (P35): both holders lost the timeline that a detached query read. It was merged anew, and all other queries were answered.
- **Cause.** The fix of L17 tries again after any failure that may pass. This one does not pass, since the rows come back in a later snapshot.
- **Fix.** A party ends a detached query that has not got on for 15 s while its snapshot is lost. `fetch` exits 2, and says to ask again.
- **Test.** `a_detached_query_on_a_lost_snapshot_ends`.
- **Cost.** A backup that is put back later does not save such a query.
