# B3361 (open in part). With a slow catalog and store, draining a coordinator failed queries

- **Found by** a model's test of the operator's tools.
- **How it showed.** With 100 ms on each request, the standby listened only after 10 to 13 s, and clients wait 8.
- **Cause.** It opened its parts one after another.
- **Fix.** Seven independent parts are opened together. In three drains on real servers no query failed, and the slowest took 7.8 s.
- **Left.** A still slower store brings it back, since several steps remain that must follow each other.
- **Test.** `known_issue_a_drain_fails_no_query_on_a_slow_catalog_and_store` has 400 ms on each request. It is ignored, since it depends on the machine's speed.
