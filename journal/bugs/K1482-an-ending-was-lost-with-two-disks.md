# K1482. The audit lost that a query was answered

**How it shows.** Once, with `scripts/promises/run --corrections` under the default policy, seed 14822 (P62). The query is in the logs, but not as answered.

**Cause.** One party had not noted the query's ending when it was restarted, and the other two then lost their disks together. Why it had not is unknown.

A restart alone cannot do it, by the code: a party makes the ending durable in catalog and store before it sends a share, and a client needs all three parties' shares.
So that party had probably lost the record in an earlier fault. The run's logs are gone. Three rules could then keep the ending from coming back in time:

- An entry without an ending is completed only from two witnesses (`audit/restore.rs`), since one could make an answer up.
- A coordinator copies nothing about a query that it has itself admitted again.
- A ticket that is marked as fetched is not recorded again at the next fetch (`query/detached/mod.rs`).

**Fix.** The first rule protected nothing: a party that had lost the whole entry always took it from one witness, ending and all, if it had the three votes. Now one whose log has no ending does so too.
The copy names its witness, who could as well have made the answer up in its own log. An ending that the party has is still overruled only by two witnesses, or by a signature. [K1821](K1821-a-log-that-knew-more-got-less-back.md) has the invariant.
Under the second rule the party records the answer itself, and under the third the fetch comes back with its signature.

**What no fix reaches.** If all three have lost a record before any comparison, it is gone. That run's logs are gone too, so it is not known which of these happened in it.

**Test.** `an_ending_that_one_party_lacks_comes_back_from_one_witness_who_is_named`.
