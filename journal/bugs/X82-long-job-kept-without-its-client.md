# X82. A long job was kept for 15 minutes when its client died together with a coordinator

- **How it showed.** The other two parties kept the job, its checkpoints and its snapshot, though all three were back.
- **Cause.** A stalled query waited for its client for as long as it was stalled, and the new coordinator could hear of it only from that client.
- **Fix.** It waits while a party is away, and then for a minute.
- **Test.** `a_stalled_query_waits_for_its_client_only_while_a_party_is_away`.
- **Cost.** A client that is cut off from one party for over a minute, while its job waits for a store, loses its query.
