# S1050. With an expired key, one party could put queries into the honest audit logs

**How it showed.** By reading. One party's copy of a query was taken if its key had ever been certified and was not revoked. A corrupt party with a researcher's expired key could so
have queries logged in that researcher's name at both honest parties, and spend the budget.

**Cause.** The key was judged when the query was copied, and a true query's key may have expired by then.

**Fix.** A query that runs has [the votes of all three](../certified-records.md). Without them, one party's copy needs a key that is in force.

**Test.** `one_party_with_an_expired_key_makes_up_no_query` in `coordinator/src/audit/restore/tests.rs`.
