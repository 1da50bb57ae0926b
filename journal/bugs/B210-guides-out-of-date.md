# B210. Two sentences of the operators' guides were no longer true

**How it showed.** By following them with real processes. "When things break" said that cached queries go on while a store is down, and they exit 3. `stolen-keys.md` said that a hospital with a
new key cannot repeat an old batch, and it can.

**Cause.** Since [L15](L15-old-catalogs-undo-withdrawals-and-charges.md), no answer leaves before the store has its audit record, or an old catalog would undo the charge. And a profile now keeps a
hospital's earlier keys.

**Fix.** The guides say what happens. To answer without the store would bring L15 back.

**Test.** `a_party_or_its_store_is_down` and `the_keys_of_clients_are_stolen` in `trefoil/tests/breakages.rs`.

**Cost.** None beyond that of L15.
