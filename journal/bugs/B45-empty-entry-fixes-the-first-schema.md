# B45. An empty entry fixed the first schema

**How it showed.** A network that had never taken a batch had an empty entry, as it does after an abandoned upload and a restart. It then refused a narrower schema, which `--holds-no-data` allows.

**Cause.** Any snapshot counted as data that the next schema had to admit.

**Fix.** Until the log has a batch, a schema that cannot follow becomes a new first version, once all three files ask for it. No batch is taken under the schemas before it.

**Test.** `a_network_that_has_only_empty_entries_can_take_any_schema` in `coordinator/src/ledger/tests/schemas.rs`.

**Cost.** None.
