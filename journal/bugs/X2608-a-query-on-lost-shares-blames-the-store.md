# X2608. A query on lost shares stalled, and blamed the store

- **Found by** a model's review of failing stores and catalogs.
- **How it showed.** Each such query took 37 s, and then said that a store may be full.
- **Cause.** Only detached queries looked at what the repair had found.
- **Fix.** A query ends, and names the loss, after 3 s in which attempts have failed on the store, no task has ended, and shares of its snapshot are known to be lost. One that reads none of those goes on.
- **Test.** `a_query_on_lost_shares_names_the_loss`.
