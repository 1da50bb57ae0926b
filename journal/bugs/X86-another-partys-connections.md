# X86. Another party's connections were not counted

- **How it showed.** By reading: a corrupt party could fill an honest node's memory with connections, each with 512 MiB of messages and 65,536 calls.
- **Cause.** A party may have any number of workers, so the network file gives no bound.
- **Fix.** Another party's coordinators have 8,192 connections at a listener, and so have its workers, gate connections included. Control connections share 512 MiB each way. A connection
  has 1,024 calls in progress, and eight shares or pages of the audit log are read for a party at a time.
- **Test.** `another_party_s_connections_are_counted_and_share_their_room`, `another_party_has_few_large_answers_made_at_once`. At a gate listener, `a_gate_listener_turns_away_a_party_that_has_too_many_connections`.
- **Cost.** A worker takes gates from 273 workers of each other party at a time, or more if they have under eight cores. The bounds still add up to gigabytes
  ([X212](X212-gate-messages-on-their-way-in.md)).
