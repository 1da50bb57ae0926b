# X77. One party that only gave signs of life held a client

- **How it showed.** By reading: for 300 s if it never offered, and for an hour if it ran the query and kept back its admission or its shares. P35 allows 120 s.
- **Cause.** The client timed only silence, and left every other limit to the parties.
- **Fix.** While two parties have offered, admitted or answered, the third has 90 s in all, or as long as those took. A result has its time at 1 Mbit/s besides, and a
  query with checkpoints its 15 minutes.
- **Test.** `one_party_that_only_gives_signs_of_life_holds_no_query_for_two_minutes`.
- **Cost.** A query exits 3 if one party is that far behind the others, as in a long queue for planning that has another order there. A corrupt scheduler can still keep a
  job queued while it runs others ([X211](X211-queued-while-nothing-runs.md)), which looks like a busy network.
