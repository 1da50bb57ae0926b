# S253. A party and a researcher can keep a query from being copied, until its last honest log is lost (open)

**How it shows.** An honest party loses its audit log. A corrupt party denies one of a researcher's queries, and serves 32 MiB a day of made-up ones, which that researcher has signed. The true query finds no room.
If the other honest party then loses its log too, no honest log has it, against P61. Until then the audit shows the query, and that one log lacks it. The researcher is refused meanwhile ([S202](S202-made-up-queries-took-the-room-of-a-charge.md)).

**Cause.** A copy on one party's word needs a bound, or those two could fill an honest log. Within it, a made-up query looks like a true one.

**What was tried.** S202, which keeps room for the day's charges, and so saves the budget. Not built: room of its own for each witness. That would stop made-up queries, but not true ones: the researcher
can really ask 32 MiB a day, all of which the corrupt party then denies.

**Test.** `known_issue_made_up_queries_keep_a_true_one_from_being_copied` in `coordinator/src/audit/tests.rs`.
