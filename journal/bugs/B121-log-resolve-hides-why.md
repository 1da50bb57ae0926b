# B121. `trefoil log resolve` no longer said why it could not use a store

**How it showed.** Given another party's store, it said that "the coordinator's log says why". No release has had this bug.

**Cause.** The fix of [S100](S100-store-errors-reach-clients.md) keeps a store's errors from others, and this command passed for one of them.

**Fix.** It tells its operator the whole error.

**Test.** `no_entry_is_dropped_from_another_party_s_store_or_catalog`.

**Cost.** None.
