# B3361. With a slow catalog and store, draining a coordinator failed queries

- **Found by** a model's test of the operator's tools.
- **How it showed.** With 100 ms on each request, the standby listened only after 10 to 13 s, and clients wait 8.
- **Cause.** It opened its parts one after another, and a client could not tell that from a party's absence.
- **First fix.** Seven independent parts are opened together. At 400 ms that was still too slow.
- **Fix.** A coordinator that has not opened them a second after its election listens all the same, and tells each query's client to wait (`coordinator/src/starting.rs`). It does so for a minute at most, and only once its store has answered and it knows the revoked keys.
- **Test.** `a_drain_fails_no_query_on_a_slow_catalog_and_store` has 400 ms on each request. It was expected to fail before.
- **Cost.** If a start gets stuck after those first steps, a query exits 3 after 70 s, and no longer after 8.
