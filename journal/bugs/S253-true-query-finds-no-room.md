# S253. A party and a researcher could keep a query from being copied, until its last honest log was lost

**How it showed.** An honest party loses its audit log. A corrupt party denies one of a researcher's queries, and serves 32 MiB a day of made-up ones, which that researcher has signed. The true query found no room.
If the other honest party then lost its log too, no honest log had it, against P61. A long true history did as well as made-up queries: it came back at 24 MiB a day.

**Cause.** A copy on one party's word needs a bound, or those two could fill an honest log. All such copies shared it.

**Fix.**
- Each witness has its own rooms (`coordinator/src/audit/usage.rs`). That for the day's charges holds all that the quota admits in a day.
- What a witness has only from the third party goes into a room apart. Otherwise the corrupt party could fill the honest witness's room by way of that witness.
- Once 1 MiB of queries that ran lack a party's countersignature, it signs them, and the other two keep that (`restore/countersigning.rs`). With its own signature, a party needs no room.
  So what is older than a day, and unsigned, is far less than its room. A party's signatures are copied only if they are at most half as large as the queries that they newly cover.

**Test.** `made_up_queries_keep_no_true_one_from_being_copied` and `all_that_a_researcher_can_ask_in_a_day_finds_room_whatever_else_is_copied` in `coordinator/src/audit/tests.rs`;
`so_does_a_long_history_of_queries_with_proofs`, `made_up_queries_that_an_honest_party_has_copied_do_not_crowd_out_its_own` and `nor_can_it_pad_its_signature_on_a_true_query` in `coordinator/src/tests/audit_logs.rs`.

**Cost.** The log grows by about 250 bytes more for each query, and a coordinator holds about as much in memory. A corrupt party and a researcher can add 66 MiB a day at the default quota, where it was 32, and 8 more by way of the other
party or after a restart. The guarantee takes a quota: where there is none, the day's charges have 32 MiB, and beyond that the researcher is refused ([S202](S202-made-up-queries-took-the-room-of-a-charge.md)).
