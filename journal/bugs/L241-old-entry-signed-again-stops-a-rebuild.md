# L241. An old entry that was signed again kept a party from ever being rebuilt

**How it showed.** By attacking the fix of [L200](L200-held-back-entry-meets-a-retirement.md). Party 0 had changed its key. It signed snapshot 1 again with the new one, naming the keys, and showed that to party 1,
which had lost its disks. Party 1 stored it, and from then on refused the true snapshot 2 as going back to a retired key, whoever showed it.

**Cause.** One signature that named the keys was taken to prove that an entry had been made after a retirement.

**Fix.** That takes two such signatures, each by a present key. One of them is an honest party's.

**Test.** `a_party_that_signs_an_old_entry_again_with_its_new_key_keeps_nobody_from_taking_the_next` in `store/tests/log_copies.rs`.

**Cost.** Once two parties have changed their keys yet again, such an entry no longer bars older keys from the next. One honest party's change is enough if the corrupt party's own signature names no keys.
That cannot be told from the attack above by a party that has stolen the key which was retired last. Retiring the old keys again at the log's new end, as docs/runbook.md says, closes it:
`the_old_keys_of_both_honest_parties_sign_nothing_once_they_are_retired_again` shows all three cases. To use it takes the retired keys of both honest parties, which is more than one corrupt party has, as in [L100](L100-retired-key-comes-back-after-a-loss.md).
