# S1230. One party could fill an author's room for records

**How it showed.** In a review, before any release. A party showed ten copies of one signed ending, and both others stored each as a new record.
With 10,000 copies a steward could have withdrawn no further study, and a researcher renewed no lease.

**Cause.** A record's id covered its author's certificates, but the signature did not. Two certificates are enough, so the third could be any text.

**Fix.** The author signs the certificates too.

**Test.** `one_party_cannot_fill_an_author_s_room_with_copies_of_one_ending` in `coordinator/src/records/tests/one_liar.rs`.
