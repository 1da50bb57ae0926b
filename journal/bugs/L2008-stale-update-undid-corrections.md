# L2008. A stale update undid later corrections

**Found by** a model's review of earlier leads.

**How it showed.** An old `--update` file, sent under a new name, restored a deleted visit and overwrote a corrected one. An old `--delete` removed newer rows.

**Cause.** The check assumed that repeating an update or a deletion changes nothing.

**Fix.** The parties name the last batch to change each table. A repeat passes only if that batch did just the same.

**Test.** `a_stale_update_or_deletion_undoes_no_later_change`, in `trefoil/tests/repeats.rs`.
