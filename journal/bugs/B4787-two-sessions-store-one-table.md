# B4787. Two sessions that stored one table were told that the network files differ

- **Found by** a model that traced B4665. Of 50 queries that were asked five at a time on tables without shares, one exited 3.
- **Cause.** Each session stores the table, and each party plans on the newest copy that it has heard of. The offers then differ in their terms, which was put down to the network file.
- **Fix.** The client sends such a query afresh, a second later and three times at most. Nothing has been confirmed or charged by then. With that, none of 200 such queries failed.
- **Test.** `a_query_on_a_table_is_sent_afresh_a_few_times_if_one_party_offers_other_shares` in `client/src/query.rs`.
