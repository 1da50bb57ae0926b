# K1082. Uploads that were spread out each paid for a merge

**How it showed.** A hundred uploads, 2 s apart, cost 56 merges and 2,493 MB, against 61 MB at once.

**Cause.** The lull before a merge went by the stored rows alone.

**Fix.** It also goes by the gaps between uploads ([overload](../overload.md)).

**Test.** `uploads_that_are_spread_out_share_few_merges`.
