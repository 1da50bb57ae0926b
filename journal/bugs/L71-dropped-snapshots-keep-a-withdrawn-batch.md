# L71. After `--accept-loss`, a withdrawn batch stayed on the disks

**How it showed.** Snapshots 2 to 7 were given up, and a batch of theirs was uploaded again and withdrawn. Its first sharing and timeline 7 stayed at every party.

**Cause.** They counted as signed for until the log reached number 7 again, which after a long loss can take months.

**Fix.** `trefoil log resolve` records the cut in catalog and store. After a later withdrawal, what is left waits only for the next entry. Until then it stays, so that
a wrong decision can be undone.

**Test.** `a_withdrawal_erases_what_is_left_of_snapshots_that_were_given_up` in `coordinator/src/ledger/tests/leftovers.rs`.

**Cost.** A new record, `cut/log`. These shares go about five minutes after the rest, with an empty entry.
