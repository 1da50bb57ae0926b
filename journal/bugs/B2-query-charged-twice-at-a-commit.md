# B2. A query that met a commit was charged and listed twice

- **How it showed.** With no fault, a budget for 250 queries ran out at 238.
- **Cause.** Each party charged before it knew what the others had pinned, and the client sent the query afresh under a new nonce.
- **Fix.** Each party makes an offer, and charges when the client has confirmed three that are alike, which it does once. All sendings have one nonce,
  by which the quota counts and the audit lists. After a takeover the query goes on with the confirmed snapshot. The charge still comes before
  the job is opened, since any two parties can answer it.
- **Test.** `a_query_that_is_sent_afresh_is_counted_and_listed_once` in `coordinator/src/tests/admission.rs`.
- **Cost.** One more round trip between client and parties for each query, and new messages.
