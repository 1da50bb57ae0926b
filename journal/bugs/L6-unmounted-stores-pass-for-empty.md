# L6. With its stores unmounted, a network passed for empty

**How it showed.** With 130 snapshots and no stores, the count was 0, and an upload was acknowledged as snapshot 1.

**Cause.** The catalog's entries did not follow the lost pages, and were dropped.

**Fix.** They are strays, so the party stays recovering until its log reaches them. If no backup has the rest, `trefoil log resolve --accept-loss`
drops them.

**Test.** `catalogs_without_their_stores_do_not_pass_for_empty` in `store/tests/log_copies.rs`;
`snapshots_that_are_lost_for_good_stop_the_network_until_operators_accept_that` in `trefoil/tests/restores.rs`.

**Cost.** A network that has lost a part of its log at all three parties stops until each operator acts.
