# B200. `trefoil log compare` judged another's store as this party's

**How it showed.** Given another party's store or catalog, `log compare` and `log resolve` said that the log conflicts with no other. Given another network's, `log compare` reported a fork or a loss, and advised `--accept-loss`.

**Cause.** Only the dropping of entries asked whose they were.

**Fix.** Both commands ask first, without writing a mark, and say whose it is.

**Test.** `no_entry_is_dropped_from_another_party_s_store_or_catalog`.

**Cost.** None.
