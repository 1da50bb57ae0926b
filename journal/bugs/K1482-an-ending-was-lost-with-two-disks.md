# K1482 (open). The audit lost that a query was answered

**How it shows.** Once, with `scripts/promises/run --corrections` under the default policy, seed 14822 (P62). The query is in the logs, but not as answered.

**Cause.** One party had not noted the query's ending when it was restarted, and the other two then lost their disks together. Why it had not is unknown.

A restart alone cannot do it, by the code: a party makes the ending durable in catalog and store before it sends a share, and a client needs all three parties' shares.
So that party had probably lost the record in an earlier fault. The run's logs are gone. Three rules can then keep the ending from coming back in time:

- An entry without an ending is completed only from two witnesses (`audit/restore.rs`), since one could make an answer up.
- A coordinator copies nothing about a query that it has itself admitted again.
- A ticket that is marked as fetched is not recorded again at the next fetch (`query/detached/mod.rs`).

To mend the first needs evidence of an answer that one witness can carry, as a fetch has in the researcher's request.

**Test.** `known_issue_an_ending_that_one_party_lacks_is_lost_with_the_other_two` has the first rule. It is not known to be what happened in that run.
