# L8. A store did not say whose it was

**How it showed.** A second network on the same stores deleted the first one's shares. Three parties could share one store.

**Cause.** Nothing named the network or the party.

**Fix.** Store and catalog each get a mark with the party and the three first signing keys (`store/src/owner.rs`). The catalog's is checked before the
election. Disks without a mark are known by the signatures of their entries, and a store also by whether it has the share that this party must not
hold.

**Test.** `a_coordinator_refuses_the_store_or_catalog_of_another_party_or_network` in `trefoil/tests/restores.rs`.

**Cost.** A listing and a read of the store each second. An unmarked catalog of another party of the same network is not told from one's own; its log
is the same.
