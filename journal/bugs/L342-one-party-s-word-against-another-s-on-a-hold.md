# L342. After a loss, one party's word on a hold stood against another's

**How it showed.** It is what [L300](L300-a-hold-ends-because-another-party-lacks-it.md) left. It takes a corrupt party, and an honest one that has lost a change from both catalog and store.

- Party 2 said that a confirmed hold had ended. Party 1 lost its records, and did not take the hold back from party 0. If party 0 then lost its records too, no honest party kept the snapshot (P41).
- A hold was released with a signature that proves nothing: it is from a clock that is behind an earlier request of that researcher's, or its key has been revoked since. Party 0 went back to a backup, and party 2
  claimed the hold, or went back too. It was then listed and read again (P42).

**Cause.** The two cases look alike to the party that has lost its records: one other party has the hold and the researcher's signature on it, and the other says that it has ended. So it cannot take either side.
Believing the signature was tried, and brought released holds back.

**Fix** (`coordinator/src/ledger/retained/disputed.rs`).

- Each pair of parties stores the holds that one has and the other lacks, as *claims*, and either gives them back to the other. A claim saves the files, and nothing is read on it. `snapshots list` names it, and `keep N` renews the hold.
  It ends with its term, a withdrawal, a signed release, or an ending that one of the pair has seen. The third party has no say. It needs no signature, so it covers the holds of revoked keys too.
- A party does not answer for a hold that it has seen released, whoever else has it, and `snapshots list` says so. The party that still has the hold keeps its signature on that, so it has its own word back after a loss.

**Tests.** In `retained/attacks.rs`: `a_hold_that_one_party_denies_outlasts_the_records_of_both_others_in_turn` and the two after it, and
`a_party_answers_for_no_hold_that_it_has_seen_released_even_after_it_has_lost_its_records_too`.

**Cost.** Two new kinds of record, and the protocol changes. A corrupt party's word can keep `snapshots` more snapshots on another's disk than before, but none with a withdrawn batch.
A disputed hold that is released from a slow clock keeps its files until its term ends.

**What that left.**

- If party 1 loses its whole store and party 2 withholds their common share, or if party 0 loses its records before party 1 has been level with both others again, nothing is left to go by.
- In the second case party 0 keeps the hold, so it is listed, with a note, and takes room until it is released again. Party 0 is in just the state of one that has merely restarted, to which a corrupt party 1 denies
  a true hold with a stolen key's or an old signature. If it gave way, one party could end any hold. So it cannot be mended while a release takes one round and is stamped by the researcher's clock alone.
  Two changes of the protocol could mend it, and neither was built. A client that first asks the parties for their stamps would have no slow clock. And party 0's own signature on the release tells the two states apart:
  party 2 can keep party 1 from fetching it, but not the client from carrying it there before the release is confirmed. It would have to name the hold by its requests, or a replay could end a later one
  ([L722](L722-the-parties-count-a-slow-clock-s-stamps-apart.md)).
  The test is `known_issue_a_release_that_no_signature_proves_is_undone_by_a_backup_and_one_party_s_claim`.

**Closed** by [certified records](../certified-records.md), which replaced all of the above. The test is `a_release_is_not_undone_by_a_backup_and_one_party_s_claim` in `coordinator/src/records/tests/leases.rs`.
