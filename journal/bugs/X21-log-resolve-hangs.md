# X21. `log resolve` hung beside a coordinator of another name

**How it showed.** It had no end, and did not say why.

**Cause.** It stood for election under the name in its settings, and waited for the holder.

**Fix.** It takes the term from whoever holds it, under a name of its own, so that no coordinator takes it back meanwhile. It gives up after 30 s.

**Test.** `a_rival_in_one_store_is_dropped_beside_a_coordinator_of_another_name` in `trefoil/tests/restores.rs`.
