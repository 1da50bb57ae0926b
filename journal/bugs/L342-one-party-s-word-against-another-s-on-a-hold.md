# L342. After a loss, one party's word on a hold stands against another's (open)

**How it shows.** It is what [L300](L300-a-hold-ends-because-another-party-lacks-it.md) left. It takes a corrupt party, and an honest one that has lost a change from both catalog and store.

- Party 2 says that a confirmed hold has ended. Party 1 loses its records, and does not take the hold back from party 0. `snapshots list` names it as one party's, and `keep N` renews it.
  If party 0 loses its records before that, no honest party keeps the snapshot, and the next upload ends it (P41).
- A hold is released with a signature that proves nothing: it is from a clock that is behind an earlier request of that researcher's, or its key has been revoked since. Party 0 goes back to a backup, and party 2 claims the hold. It is then listed and read again, until it is
  released once more (P42).

Release `8b0ad91` promised P41 and P42 against accidents, with one catalog lost at a time. Its threat model said nothing of holds that are lost, and it behaved no better.

**Cause.** The two cases look alike to the party that has lost its records: one other party has the hold and the researcher's signature on it, and the other says that it has ended. The signature shows that the hold was asked for, and not that it still stands.

**Attempts.**

- *Believe the signature.* Tried: it mends the first case. But then one party brings a released hold back at any party that is rebuilt, and `a_signed_keep_brings_no_hold_back_that_the_third_party_has_seen_end` fails.
- *Believe an ending only with a signed release.* Not built. It does no better in the second case, and a corrupt party need only not answer, as an honest one may fail to.
- *Save the files of a disputed hold, without serving it.* Not built. It would mend the first case if only records are lost, and needs a second kind of hold, with its own record, endings and room. If party 1 loses its whole store, no fix is possible:
  party 2 then has the only copy of one share.

**Tests.** `known_issue_a_hold_that_one_party_denies_is_lost_with_the_records_of_both_others_in_turn` and `known_issue_a_release_that_no_signature_proves_is_undone_by_a_backup_and_one_party_s_claim`
in `coordinator/src/ledger/retained/attacks.rs`.
